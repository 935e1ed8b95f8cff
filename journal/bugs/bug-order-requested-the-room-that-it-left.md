# An order requested the room that it left for another

- **Found by:** The mixed simulation, seed 16,261,621. It was not run on separate processes.
- **Symptom:** Before the gate, a bronze buy with a minimum power of 500 W waited beside 3,000 W of free headroom.
- **Cause:** A bronze order on another feeder had left those 3,000 W as [room for a minimum power](../holdback-and-minimum-power.md), but still requested 2,646 W at its rank.
  The waiting feeder's proportional share was below 500 W, so the parent gave all of it to the feeder that would not book it.
- **Fix:** In an unranked slot, such a request is demoted if its level makes no claim. It then gets only headroom that no other order requests.
- **Tests:** `MinimumPowerRoomTest.orderOnAnotherFeederBooksTheRoom` and the seed, in `MixedSimulationTest`. Both failed without the fix.
- **Cost:** `CellBenchmark 100000 3 SEED warm:3000:20 warm:1333:20 peak:1333:40` had the same digests on seeds 21 to 23. Side by side on a busy machine,
  its last phase took 36.0, 27.9 and 32.1 ms/s before, and 39.0, 26.8 and 34.2 after. The sums differ by 4%, which is less than the spread of the pairs.

## What remains

Gold and silver keep their claim to that room, so that no lower level takes it. An order of the same level on another feeder can therefore still wait for it.
A summary cannot tell that claim from one that its order would book. A fix needs another column, and was not attempted.
`MinimumPowerRoomTest.silverOnAnotherFeederBooksTheRoomThatSilverLeft` shows it as an expected failure.

A ranked slot, from one review before the gate, is unchanged. At the gate an order takes the room that it has left.
