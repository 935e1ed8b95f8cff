/** Shortfall history, ranks and advance shares. */
package org.gridmarket.core.fairness;
