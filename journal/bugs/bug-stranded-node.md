# A node that knew only removed nodes never rejoined

- **Found by** an independent test of storage.
- **Symptom.** After its first peers had all been replaced, a node with an empty disk waited for the control state indefinitely. It answered status requests, so no spare replaced it.
- **Cause.** A node only pulled the state, from the addresses in its bundle or on its disk.
- **Fix.** A node that has no address of a status request's sender says so, and the sender gives it the state. Its shards' leaders send such a request after the replacement delay, and `cluster status` at once.
- **Rejected.** Replacing the node needs a spare, and would leave it stranded.
- **Test.** `StrandedNodeTest`, with an empty and with an old disk. Both failed without the fix.
- **Cost.** One more kind of request between nodes.
