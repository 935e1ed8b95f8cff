# A cell kept restarting beside a survivor that it had replaced

- **Found by** a test of a retiring survivor, on real processes. It is **open**.
- **Showed:** node-3 was drained and removed, and then force-recovered from an older disk. Nodes 1, 2 and 4 returned with their data. The replicas of nodes 1 and 2
  were still restarting after 30 s with "node node-3 leads after a forced recovery", and the market shards had no leader.
  When all four started together, node-3 instead learned of its removal and deleted its recovered control replica, and the other three continued.
- **Cause:** a request from a later epoch restarts a replica, so that it probes and quarantines its log. It probes only its members and its assignment, and neither has the survivor.
- **Both sides acknowledge orders.** In one run, node-3 accepted an order alone. The other three then returned, and accepted another between their restarts. Neither side had the other's order.
  Once node-3 was stopped, the three served reads without its order, with no error. Nothing was deleted or quarantined, also when node-3 restarted beside them,
  but the logs cannot be merged, so one side's acknowledged orders are lost.
- **Deletion:** a survivor that has led the control shard ignores the earlier control state, and so keeps its replicas. By the code, one from another cell is not protected.
  Only a client with an outdated routing table would reach it, which was not tested.
- **No complete fix:** the three are a whole membership, and none of their disks records the recovery. They cannot tell its absence from an unreachable survivor.
- **Not built:** also probing the sender. Nodes 1 and 2 would then quarantine orders that they had acknowledged after the recovery, and the visible conflict would become a silent loss.
  Node-4 would keep running with its old log, because the survivor does not know it, and could adopt the new epoch from a vote response without a quarantine.
- **Test:** `RejoinTest.membersYieldToASurvivorThatTheyHadReplaced`, an expected failure.
