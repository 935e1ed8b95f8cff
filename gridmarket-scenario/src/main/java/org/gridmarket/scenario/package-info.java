/** Scenarios: a network, its devices, and the supply, limit events and orders that arrive over time. */
package org.gridmarket.scenario;
