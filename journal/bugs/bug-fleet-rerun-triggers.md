# A rerun undid a wind drop, and repeated a herd

- **Found by** an independent test of the clients.
- **Showed:** `cluster load`, or `fleet` without `--wind-drop-at`, restored the full supply. A rerun with a past `--herd-at` made all batteries buy again.
- **Cause:** reduced supply had the time of its row, and a row overwrites a value of the same time. A herd ended two hours after the run reached it.
- **Fix:** reduced supply is dated 1 ms after its row. A herd ends two hours after its scheduled time.
- **Tests:** `rerunKeepsAWindDrop` and `rerunStartsNoHerdThatHasEnded` in `FleetCommandTest`. Both failed without the fix.
