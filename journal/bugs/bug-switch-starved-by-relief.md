# Relief rounds starved a switch

- **Found by:** An independent tester's recorded runs. An abandoned switch stayed `returning` for 61 s, in which its feeder could not fill. In another run, none of three switches was reserved within 30 s.
- **Cause:** A transfer needs an instant at which no market on either path is in a relief round. On a congested tree one round follows another. In a replay of the first run, relief blocked 228 of the 233 ticks, and an open supply round alone only 4.
- **Fix:** A transfer that waits for nothing else pauses relief on the feeder and on the ancestors of one path only. They finish their round, start none, and quote nothing to their parents until 2 s after the last such tick.
- **Rejected on paper:** Pausing from the start of the switch. One that waits for a cut-off feeder would stop relief below both parents for that long.
- **Tests:** `SwitchDuringReliefTest`, whose three cases failed without the fix. In a recorded run with the fix, five of five switches were reserved 7 to 26 s after their call had returned, beside faults and operator changes.
- **Cost:** Below both parents, relief between feeders stops for about 2 s at each transfer. One number for each market in format 5.
