# A node on `localhost` got the ports of one on `127.0.0.1`

- **Found by** an independent test of the clients and tools.
- **Symptom.** On a local cluster, `add-nodes --hosts localhost` exited with 0, and the node never started, because it had the ports of `node-1`. `cluster init` did the same with both spellings.
- **Cause.** Ports were counted for each spelling of a host.
- **Fix.** `localhost`, `127.0.0.1` and `::1` share one count. Other names of one machine cannot be recognized without resolving them there, and need `--base-port`.
- **Test.** `NodeAdditionTest.localhostSharesItsPortsWithTheLoopbackAddresses` failed without the fix. In the case on real processes, the added node now starts.
