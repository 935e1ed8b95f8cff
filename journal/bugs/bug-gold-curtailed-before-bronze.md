# A feeder curtailed gold before bronze

- **Found by:** An independent check of recorded histories, in 108 of about 13,000 curtailments of silver or gold. The mixed simulation had found one case, seed 3,014,891.
- **Symptom:** Four ways in which a higher level lost power that a lower one could have given:
  1. Bronze needed a grant of opposite headroom, and a part-slot gold fill was cut in its place. Seed 3,014,891 is this case; its minimum power only made the fill part-slot.
  2. The cut of a part-slot sell freed the headroom that bronze had lacked, and the same pass spent it on whole-slot gold.
  3. Bronze waited for the return of a pledge, and after 3 s gold was cut although every market was reachable.
  4. A removed buyer or an emptied side took a part-slot gold sell with it, while a bronze sell stayed. This was found by reading the code.
- **Cause:** A pass visited each order once, and went on to the next level when a cut lacked headroom.
- **Fix:** The row waits, as [Curtailing in order](../curtailment-order.md) describes. The timeout is gone.
- **Tests:** `CurtailmentOrderTest` has each case, which fails without the fix. The simulation's new check `FEEDER_CURTAILMENT_ORDER` fails in 13 of seeds 1 to 2,000 without it.
- **Cost:** A derating that part-slot gold used to absorb now waits for a grant, which is one exchange with each ancestor that has to act. Rules and format version 5.
