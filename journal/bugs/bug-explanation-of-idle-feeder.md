# An explanation blamed an idle feeder

- **Found by** an independent test of the core.
- **Showed:** `no_headroom` for a vehicle that only its limit price stopped, and `holdback` where there was none.
- **Cause:** an order beyond its limit price requests no allowance, and the allowance was tested first. Headroom under 100 W before the gate counted as holdback.
- **Fix:** an explanation names the limit price first, and holdback only where it lowers the headroom.
- **Tests:** two cases of `ExplanationTest`, which failed without the fix.
