# Four commands stopped all replicas

- **Found by:** An independent test with random operator and device commands.
- **Symptom:** On a feeder with no headroom, a device cancelled a crossed 50 MW sell while its second sell was queued. One tick then emitted events
  until every replica ran out of memory, also after a restart. With 7 kW the device got 14,002 events.
- **Cause:** `Crosser` paired the pending release with the device's own queued order, which could take only the free rating of 1 W. Each release
  freed 1 W more, and neither index advanced. With a few watts of headroom, the release and the matcher alternated likewise.
- **Fix:** A pair trades once in a pass. After the ranked pairs, a device's remaining releases cross its own queued orders whole, counting the
  rating that the release frees. The engine's other loops advance over orders, fills, slots or rent levels, and none over watts.
- **Test:** `SiblingCrossingTest`. All six cases fail without the fix.
- **Cost:** Rules version 3. With 1 kW or more of headroom nothing crosses, so a release and a queued order still advance by that headroom in each tick.
