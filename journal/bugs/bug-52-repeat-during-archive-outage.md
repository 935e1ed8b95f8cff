# One repeated command stalled trading while the archive was unreachable

- **Found by** an independent test of recovery.
- **Showed:** new orders waited 5 to 30 s, also those of other tokens at the same gateway.
- **Cause:** the failed read ended the whole trading stream, and the client sent the repeat first on the next one. A feed or a subscription did the same.
- **Fix:** the repeat gets the outcome `decision_unavailable`, and a feed fails alone. A stream's own subscription waits, and ends the stream only after a second without batches.
- **Test:** `ArchiveOutageTest`, whose three cases failed without the fix.
- **Cost:** a new kind of outcome. An earlier Java client on the direct path reports it as an internal error of that command.
