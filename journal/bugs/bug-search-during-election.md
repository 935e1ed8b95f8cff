# Clients searched for a leader during its election

- **Found by** `tools/measure_failover.py pause`, where commands waited 1.6 to 2.4 s for an election of 0.72 s.
- **Cause.** A relay ends its calls when it stops trusting a silent leader, after 700 ms. That was already past the client's 500 ms, so every client at once probed all three replicas, over new TLS connections, while the new leader started.
- **Fix.** The search also needs 400 ms of refusals. A relay that really is cut off is left that much later.
- **Test.** `RelayFallbackTest`, whose paused leader gives 700 ms without the fix.
- **Measured.** One run each, with 100 clients on two cores, 200,000 devices and 8,000 commands/s, on a busy virtual machine.

| Build | Three pauses of 3 s, ms | A starved node, ms | New connections |
|---|---|---|---|
| Before | 2,687; 1,892; 1,794 | 1,999 | 390 |
| After | 2,146; 1,753; 1,704 | 1,303 | 287 |

What remains is the clients whose relay was the paused node. They wait 750 ms, and then connect elsewhere, all from one process whose two cores were 92% busy.
