/** Replay and audit of a stopped cluster's logs. Neither modifies the cluster's files. */
package org.gridmarket.shard.audit;
