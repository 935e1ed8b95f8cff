# A node was half busy without commands

- **Found by** runs on 48 and 243 one-core machines.
- **Symptom.** A node was 50% busy with no commands and 66% at 830 a second. Nodes requested long rounds 581 times in 15 minutes.
- **Cause.** Each tick of each of a cell's three shards sent every subscriber a packet with only a watermark. Long rounds lowered the load below the threshold that ended them. Every market message started an entry.
- **Fix.** A watermark waits for the relay's next response. Long rounds have thresholds that their own effect cannot cross, and last a minute. Summaries join the next entry. [The measurements](../fixed-cost.md) show what remains.
- **Tests.** `RelayServiceTest.watermarksOfAnIdleCellShareOneResponse`, `SaturationDetectorTest`, `SequencerTest.onlyPromptMessagesGetAnEntryOfTheirOwn` and `DeferrableMessageTest`.
