/** The control shard, which holds membership, placement, parameters and tokens, and each node's cache of it. */
package org.gridmarket.control;
