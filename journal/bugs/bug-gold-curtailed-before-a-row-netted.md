# Gold was curtailed before its row could net

- **Found by:** A tester's random trees on a real cluster, without a fault.
- **Symptom:** A supply point's export limit fell below its generation. It curtailed a part-slot gold sell first, and 18 kW of silver sells were firm in the end. A part-slot order does not refill before the gate.
- **Cause:** Buys relied on the sells, so the import row netted and the export row was gross. Gross floors never reach a negative capacity, and the parent ordered every fill curtailed.
  The cut of silver alone would have ended the pledges, after which the buys covered the capacity.
- **Fix:** If the net flow would fit without the lowest levels, a parent orders no more while reachable children still have those to cut. A pledge returns before the cut that needs it, so the row nets by the time that the cut is reported.
- **Test:** `CurtailmentOrderTest.goldStaysWhileTheNettingChangesDirection`, whose nine cases failed without the fix. Postponing only the order to curtail everything left two failing, with gold on an exporting feeder.
- **Cost:** If the higher level must go after all, that takes one more exchange. The lower level is cut to zero and then refills.
- **Limit:** Whole-slot gold on which opposite fills of other feeders rely keeps the row gross. It is curtailed after the lower levels, and refills first.
