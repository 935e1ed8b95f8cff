/** The double-entry ledger. */
package org.gridmarket.core.settlement;
