/** Readers of state that earlier releases stored and this one no longer writes. */
package org.gridmarket.core.migration;
