# Damage that the scrubber found stopped a restarted shard

- **Found by** a tester of operator procedures.
- **Showed:** after a stop of all three nodes with an entry in flight, and a flipped bit in the leader's archive, the shard elected no leader.
- **Cause:** the log loaded, so its end became the peers' rejoin target. The scrubber then stopped the replica, which waited for the peers to pass that end. Only damage found at the load let it give up a short tail.
- **Fix:** it also does so while no peer has rejoined, under the [same conditions](bug-16-unloadable-log.md).
- **Test:** `RecoveryTest.damagedArchiveWithAnUnacknowledgedTailRecoversAfterAllMembersStop`, which failed without the fix.
