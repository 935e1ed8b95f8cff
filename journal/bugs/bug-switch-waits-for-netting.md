# A switch waited for the netting direction, and counted its devices too early

- **Found by:** The mixed simulation, in about 1 of 1,000 switches with sells, and a reading of the views.
- **Symptom:** A switch stayed `pending` or `returning` until an operator limited the feeder. During a switch, the feeder's devices and orders counted below its new parent.
- **Cause:** The old parent netted the feeder's flow against a sibling's, so it held less allowance than had to leave. It could pledge the difference only in the row that the market above nets. The counts follow the feeder's link, which moves at the transfer.
- **Fix:** In a gross row, the market above reads the old parent's floor as at least the feeder's flow, and grants that like any floor. If it denies a part, the feeder is curtailed by that part. The views move the counts back until the confirmation.
- **Rejected on paper:** Transferring with too little allowance, and letting the new path report unreserved flow. The old parent could then return its sibling's pledge with allowance that the feeder still uses.
- **Tests:** `OpenSwitchTest.feederIsTransferredWhileTheMarketAboveNetsTheOtherWay` and `OpenSwitchCountsTest`. The mixed simulation no longer sets a limit to end such a switch.
- **Cost:** One map for each child in format 5. A denial curtails the feeder whatever the levels on other feeders are.
