# `fleet` wrote settlement before the last slot was final

- **Found by** an independent test of the clients.
- **Showed:** its `settlement.csv` paid the supplier £0.029, against £0.066 in `replay`.
- **Cause:** it read at the last deadline, and a supply point posts its correction after every feeder has closed the slot.
- **Fix:** it waits until each root has closed the ended slots.
- **Test:** `FleetRerunTest.endedSlotIsFinalWhenTheFleetEnds`, which failed without the fix.
- **Cost:** the end of a partition's run needs every market of the scenario to be available.
