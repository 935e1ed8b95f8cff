# A former survivor with an old disk traded alone

- **Found by** a tester of operator procedures.
- **Showed:** a node's data was copied after `force-recovery`, and put back after its peers had rejoined. Started first, it acknowledged an order, which vanished when they started.
- **Cause:** the copy names the node as its group's only member, so the rejoin gate needed no report.
- **Fix:** an only member also needs the reports of the nodes that the control state assigns. `force-recovery` exempts one start, by a file that holds the vote file's inode change time.
  A plain marker would not do, because a copy from before that start has it too.
- **Second cause:** with the reports, the test still lost entries, because the Raft library elects the only member of a log without asking the gate. Such a log is now quarantined if a peer has a later one.
- **Test:** `RejoinTest.survivorWithADiskFromBeforeItsPeersRejoinedWaitsForThem`, which failed without the fix.
- **Cost:** a survivor that restarts while it is alone waits until `force-recovery` is repeated.
- **Regression:** a second tester found that `chown` or `chmod` before the first start also voided the permit. Inode numbers would survive that, but a restored
  copy can get the same ones. The permit now also holds its own birth time, and the first start deletes it. Without birth times, only the change time applies.
  `RejoinTest.recoveryPermitSurvivesAChangeOfPermissions` failed without that fix, and `usedRecoveryPermitIsNotRestored` covers hard links and a restore in place.
- **Limit:** a block-level image from between the command and the first start equals the original in every bit, so nothing on the node can tell them apart.
