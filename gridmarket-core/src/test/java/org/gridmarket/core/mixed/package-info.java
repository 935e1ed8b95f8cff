/**
 * One seeded simulation of all market features together. Its checks use the inputs, the events, the settlement and the status
 * of changes, and read no allowance, capacity or price of a market.
 */
package org.gridmarket.core.mixed;
