/** Drivers of the markets: on virtual time in one process, or as device fleets against a cluster. */
package org.gridmarket.simulation;
