/**
 * The part of a shard's replicated state that hands markets to another shard, or takes them from one. It is
 * deterministic and does no I/O. The package {@code rebalancing} supplies its steps.
 */
package org.gridmarket.shard.handoff;
