# Relief paid a seller with no buyer

- **Found by:** An independent test of money and quotes.
- **Symptom:** Homes gained £2.25 with no net flow.
- **Cause:** That of [bug 1](bug-01-relief-overload.md).
- **Fix:** The same. `audit` still has no check for an unpaid premium.
- **Test:** `ReliefTest.minimumPowersLeaveNoSideWithoutTheOther`, which fails without the fix.
- **Cost:** As for bug 1.
