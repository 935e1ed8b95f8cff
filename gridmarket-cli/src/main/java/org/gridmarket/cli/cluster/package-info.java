/** The commands that create, run and stop clusters. */
package org.gridmarket.cli.cluster;
