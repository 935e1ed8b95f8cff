# A log that did not load was quarantined with the only copy

- **Found by** the fault check's planted double faults, and reproduced in `RecoveryTest`.
- **Showed:** one replica was rolled back, one lagged, and the third had a damaged file. The third discarded its log, and acknowledged entries were lost.
- **Cause:** a storage that failed to load counted as empty, so any peer was as complete.
- **Fix:** its end is read from the last intact record header. It waits if it is more than 32 entries ahead of both peers. With a shorter tail it waits if a peer
  looks rolled back: it is empty, lacks the last term, or ends more than 64 entries before the other.
- **Tests:** `RecoveryTest.unloadableLogKeeps*`. The cases for a long tail, an empty peer and a rolled-back peer failed without the fix.
- **Cost:** in those cases the shard waits for an operator.
- **Open:** a tail of up to 32 entries, if at the same time one peer lagged and the other was rolled back by under 100 entries within one term, which on a
  market shard is a disk copy of less than 25 s before. The three disks then look exactly as after a stop of all nodes with entries in flight, plus one
  damaged file. Waiting there would stop a shard after a single fault. The data stays in `quarantine/`, and the case is an expected failure.
