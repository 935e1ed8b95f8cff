# A node that missed the end of an upgrade stopped its shards

- **Found by** a tester of operator procedures, before any release had the defect.
- **Showed:** a host that was down during an upgrade booted with the earlier release, and was then upgraded. The shards that it led decided nothing, even after a restart, while status was healthy.
- **Cause:** the earlier release applies the change that completes the upgrade, but ignores its `rules_version`. The node's control state then had the current version and a pending upgrade, and only the control shard's leader acted on that.
- **Fix:** a node's status carries the rules version of its control state. A node with a pending upgrade that sees a peer's completion commits the change again, which repairs every cache and control replica.
- **Test:** `NodeReturnTest.nodeThatAppliedTheCompletionWithTheEarlierReleaseCompletesItsUpgrade`, which failed without the fix.
- **Cost:** while an upgrade is pending, each node sends two status requests a second. The repair needs the control shard's leader.
