# OpenADR showed 0 kW for a second of a running fill

- **Found by** an independent check of a record of client requests.
- **Symptom.** Just after an amendment or a scan of the order, the first interval had a limit of 0 kW for 1 s, in 9 of 10 polls.
- **Cause.** A trade trims a running fill to start at the next whole second. The intervals start at the previous one.
- **First fix.** The gateway guessed from an order's delivered energy whether its first fill was running. That still showed a new power up to 2 s early, and 0 kW in
  the last second of a cancelled fill or of a slot.
- **Fix.** A feeder keeps each trimmed part until 1 s after its end, and a device's detail lists them. The gateway reads the clock after the schedules, so it needs no older part.
- **Rejected.** The events show no trim, so each poll would have to read a device's history for the whole horizon. A later first interval would leave the device without a limit.
- **Test.** `TrimmedFillsTest` and `EventJsonTest`, which need the new field.
- **Cost.** One more field in `DeviceDetail` and in the snapshot, and two small objects for each trade of a running fill.
- **On a cluster,** 8 of 12 polls just after a command had a wrong first interval before the fix, and none after it.
