# A device that was enrolled again escaped the charge of its removal

- **Found by:** An independent tester. An aggregator removed its seller and enrolled it again 0.2 or 0.4 s later. Four homes gained £0.50 with no net flow.
- **Cause:** The restoration turned the forced release into an ordinary pending one, although the parent had already ordered the cut of the dependent fill. That fill's [margin](bug-forced-release-moved-money.md) then found no order to charge.
- **Fix:** After an owner's removal, a pending release stays forced until its order ends.
- **Rejected on paper:** To keep the device suspended until then. Behind a partition it would refuse new orders without a bound.
- **Test:** `ForcedReleaseTest.ownerPaysAlthoughItRestoresTheDeviceBeforeTheRelease` failed in five of seven cases without the fix.
- **Cost:** One list for each feeder in format 5, which is empty outside those seconds.
