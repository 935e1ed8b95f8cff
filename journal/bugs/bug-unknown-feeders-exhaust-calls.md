# Commands for unknown feeders exhausted a gateway's calls

- **Found by** an independent test of the clients.
- **Symptom.** 16,384 commands with distinct unknown feeder ids used up a gateway's 5,000 open calls, and delayed another token's command by 1 s.
- **Cause.** Each unknown id started its own read of the control shard's routing table.
- **Fix.** A lookup joins its token's read if that began after the lookup, which is as fresh as a read of its own.
- **Test.** `UnknownFeederTest` had one read for each of 4,000 commands before.
