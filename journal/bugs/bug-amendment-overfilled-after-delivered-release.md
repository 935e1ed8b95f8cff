# An amended order filled beyond its energy

- **Found by** an independent check of a recorded history, after the fix that excludes a pending release outside the window from an order's energy.
- **Showed:** such a release was delivered, and a later amendment moved the window back over it. The order then held 16.4 kWh of 12.
- **Cause:** only the undelivered part of the excluded energy was counted again.
- **Fix:** an amendment to an earlier start counts the delivered part too. One that keeps the start does not, or it would release energy inside the window.
- **Test:** `AmendmentReleaseTest.windowThatReturnsToADeliveredPendingReleaseCountsIt`.

## Two checks were wrong by 1 Wh

The same rule made two checks fail now and then. These changes have had no second reader.

- `TermsCheck` now narrows a window to whole seconds, as the market does.
- `OrderAudit` inferred a delivered release from the fall of the pending one, which a simultaneous amendment hides. It now also counts the scheduled energy before the window's start, up to the pending release.
