/** Market time: its definition, and how the nodes agree on it without trusting any one wall clock. */
package org.gridmarket.shard.clock;
