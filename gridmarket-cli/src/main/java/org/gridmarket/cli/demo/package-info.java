/** The scenario, directory and figures of the {@code demo} command. */
package org.gridmarket.cli.demo;
