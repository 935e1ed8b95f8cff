/** Runs a scenario through the markets on virtual time, with one shard per supply point. */
package org.gridmarket.simulation.virtual;
