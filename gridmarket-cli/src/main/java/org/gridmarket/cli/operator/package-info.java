/** The commands that call a running cluster's HTTP API. The server validates their input. */
package org.gridmarket.cli.operator;
