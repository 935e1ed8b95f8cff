# The clients' search for a leader starved its election

- **Found by** `tools/measure_failover.py`. A pause cost 1.6 to 2.4 s for an election of 0.72 s, and one kill on busy cores left a shard without a leader for over 7 s.
- **Cause.** After 500 ms without an answer, each of 100 clients probed all three replicas over new TLS connections, and repeated that every 15 or 75 ms. Votes share the nodes' event loop with those calls.
  One turn of the loop then took over 350 ms, so candidates timed out, and healthy leaders stepped down. That made the clients search for those shards too.
- **Fix.**
  - A relayed stream searches only after 1 s, and a redirect by an elected replica is no reason to.
  - The interval between probes, and between calls through the relay, is a sixteenth of the outage so far.
  - A slow answer delays the next probe by three times its own time, up to 500 ms.
- **Tests.** `RelayFallbackTest` and `ShardLeaderTest` count the searches and probes. The latter used to require 200 probes in 3 s.
- **Cost.** A relay that is cut off is left about 0.3 s later, and a long outage ends up to a sixteenth later for a client.

Each figure is one fault, with 100 clients and three pinned nodes on a busy virtual machine. The first table had 200,000 devices and 8,000 commands/s, and a first version that searched after 400 ms of refusals.

| Build | Three pauses of 3 s, ms | A starved node, ms | New connections |
|---|---|---|---|
| Before | 2,687; 1,892; 1,794 | 1,999 | 390 |
| First version | 2,146; 1,753; 1,704 | 1,303 | 287 |

The kills had 100,000 devices and 4,000 commands/s. Other processes took 41% of each core, and the nodes were still compiling, so no core had idle time even before the kill.

| Build | Longest wait, ms | Elected replica served after, s |
|---|---|---|
| First version | 9,175; 3,424 | Over 7; 1.1 |
| Also a longer interval for an elected replica | 2,966 | 1.4 |
| All three, searching after 1.2 s | 1,253; **6,750** | 0.6; 3.2 |

With 31% taken and 45 s of warm-up, the last build's kill cost 2,048 ms, and the saturated survivors made commands wait 3,326 ms two seconds later. The first version's cost 3,654 ms.

**The limit of 2 s is still missed there.** In the 6,750 ms run the election took 0.9 s, in one term. The winner served 2.3 s later, probably after its backlog, and the two nodes then needed 3.5 s for the queued commands.
Raft has no event loop of its own, so 100 cold TLS handshakes can still delay a vote.
With 1.2 s, partitions in `fault-check --seed 7409 --moves` cost 1.9 to 2.2 s on the relay's path, so the delay became 1 s.
