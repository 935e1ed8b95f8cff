/** Converts supply and rent state that earlier releases stored. Unlike its parent package, it may use the classes of links and ledgers. */
package org.gridmarket.core.migration.supply;
