# Devices that were enrolled later could overload a line that the import merged

- **Found by** a review of the manual's caveats.
- **Showed:** batteries beside a merged line and chargers below it stay inside the feeder's limit, which bounds only their net flow, and overload the line.
- **Cause:** the importer proved each merge safe for the model's own elements, and nothing kept later devices inside that proof.
- **Fix:** the proof's slack becomes a bound on the sum of each feeder's device ratings, in `network.csv`. The state machine checks it at an enrolment, a restoration and a change of rating, and `validate` checks `devices.csv`.
  [Reducing a network model](../network-reduction.md#devices-that-are-enrolled-later) has the options.
- **Tests:** `DeviceBoundTest`, `NetworkImporterTest.batteryThatIsAddedBesideAMergedLineIsRefused` and `NetworkReducerTest.laterDevicesInsideTheSpareRatingOverloadNoLine`, which failed without the fix.
  The former expected failure demanded a node for the line, and now asserts the bound.
- **Cost:** most imported feeders take no further exporting device, and some no further charger. [An operator can raise a bound](bug-device-bounds-cannot-change.md).
- **Limits:** a network that an earlier release imported has no bounds. `generate` and `import sessions` drop them for the devices that they invent. A device that takes the part of a derated one may be at another bus.
