/** Safety: capacities, allowances in escrow, and the summaries and signals that carry them. */
package org.gridmarket.core.allowance;
