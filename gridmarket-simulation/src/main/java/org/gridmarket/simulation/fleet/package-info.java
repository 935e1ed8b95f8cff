/** Fleets that trade with a running cluster on its clock: a replay of a scenario's orders, or live device models. */
package org.gridmarket.simulation.fleet;
