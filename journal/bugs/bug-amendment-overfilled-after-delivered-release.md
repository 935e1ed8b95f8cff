# An amended order filled beyond its energy

- **Found by** an independent check of a recorded history, after the fix that excludes a pending release outside the window from an order's energy.
- **Showed:** such a release was delivered, and a later amendment moved the window back over it. The order then held 16.4 kWh of 12.
- **Cause:** only the undelivered part of the excluded energy was counted again.
- **Fix:** an amendment to an earlier start, or beyond a deadline that has passed, counts the delivered part too. One that keeps the window does not, or it would release energy inside the window.
- **Test:** `AmendmentReleaseTest.windowThatReturnsToADeliveredPendingReleaseCountsIt` and `deadlineThatReturnsOverADeliveredPendingReleaseCountsIt`.

## Two checks were wrong by 1 Wh

The same rule made two checks fail now and then. A second reader accepted the rounding, and found both checks looser than the rule: they exempt delivered energy that a later window includes, so neither sees this bug.
That reader also found the case of the deadline, and that a new test had overwritten the five of `FreedHeadroomTest`, which are restored.

- `TermsCheck` now narrows a window to whole seconds, as the market does.
- `OrderAudit` inferred a delivered release from the fall of the pending one, which a simultaneous amendment hides.

Both now use `ExcludedEnergy`, which follows the rule from the schedule alone: it exempts only what was undelivered at the amendment, and only until a window extends towards it.
`OrderAuditTest.deliveredReleaseCountsOnceTheWindowReturnsToIt` fails with the former audit.
