/** Pure functions that assign shards to nodes and markets to shards. */
package org.gridmarket.control.placement;
