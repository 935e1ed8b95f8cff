/** Trades between queued orders and opposite offers behind one binding limit. */
package org.gridmarket.core.relief;
