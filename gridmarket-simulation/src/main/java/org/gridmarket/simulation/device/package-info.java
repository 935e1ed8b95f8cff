/**
 * Physical models of flexible devices. A model turns its state and the quoted prices into commands, and learns its
 * orders and its firm schedule from events alone. The models have no thread, clock or socket.
 */
package org.gridmarket.simulation.device;
