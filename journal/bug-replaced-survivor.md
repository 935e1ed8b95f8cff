# A cell kept restarting beside a survivor that it had replaced

- **Found by** a test of a retiring survivor, on real processes. It is **open**.
- **Showed:** node-3 was drained and removed, and then force-recovered from an older disk. Nodes 1, 2 and 4 returned with their data. The replicas of nodes 1 and 2
  were still restarting after 30 s with "node node-3 leads after a forced recovery", and the market shards had no leader.
  When all four started together, node-3 instead learned of its removal and deleted its recovered control replica, and the other three continued.
- **Cause:** a request from a later epoch restarts a replica, so that it probes and quarantines its log. It probes only its members and its assignment, and neither has the survivor.
- **Not built:** also probing the sender. Node-4 would keep running with its old log, because the survivor does not know it, and could adopt the new epoch from a vote response without a quarantine.
  The loop itself discards nothing.
- **Test:** `RejoinTest.membersYieldToASurvivorThatTheyHadReplaced`, an expected failure.
