# A fill passed its limit price in a suspended slot

- **Found by:** The fault simulation, with seed 14759 of the tight workload.
- **Symptom:** A sell of 1 Wh with a limit of £173.02/MWh filled at £98.41.
- **Cause:** A suspended slot's edges depend on the latest round's demands, but a feeder priced a slot again only after a new level, import or transfer.
  The fill was checked against the old price and charged the new one. The flag of a republished slot was ignored in the same way.
- **Fix:** Every new signal prices the suspended slots again, and those whose flag has changed.
- **Test:** `FeederSlicesTest`. Both cases fail without the fix.
- **Cost:** That pricing, which was not measured.
