# A removal that met a relief lock was refused for ever under its ticket

- **Found by** an independent test of the core.
- **Showed:** over gRPC, ten retries with one ticket all reported a lock that had ended.
- **Cause:** the shard recorded the deferral as the ticket's result.
- **Fix:** a deferral that has applied no operation is not recorded. After a partly applied list, the rest needs a new ticket, as after a move.
- **Test:** `DeferredRemovalTest`, which failed without the fix.
