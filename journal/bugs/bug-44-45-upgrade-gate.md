# An interrupted upgrade left data that neither release could run

- **Found by** an independent test of upgrades.
- **Showed:** a node restarted during the pause, so one shard had entries after its final snapshot. The new release refused that shard and wrote its own
  entries on the others, which the earlier release refused. Separately, a parameter change stored keys that 0.1.0 does not know.
- **Cause:** each shard, and the control shard, decided alone whether to write in the new format.
- **Fix:** the control state has a rules version, which the control leader raises once every shard has a leader and a majority that has applied its whole log
  (`UpgradeGate`). Until then no market entry, market snapshot, parameter or placement is written. Raising it also sets the state's format to 2, so an
  earlier release then refuses to start instead of trading on some shards. A replica outside the majority is offered a snapshot however few entries it lacks.
- **Tests:** `UpgradeTest.writesNothingNewWhileOneShardHasMissedThePause` and `RulesChangeTest`. Both failed without the fix.
- **Cost:** trading resumes up to a second later, and only when every cell is up.
- **Limit:** a node writes its cached control state in the background. If all nodes of a cell die within that write, the earlier release still starts there. The upgrade
  was complete by then, so the new release is the one to start.
