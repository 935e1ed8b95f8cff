# A study of the data plane at `1a2d0ab`

Single runs unless stated, with TLS, open-loop, on workloads from an independent generator and throwaway prototypes. No run had a violation.
`bench` here is the earlier benchmark, with one client per shard.

## The number of clients decides the capacity

Each client has its own token, connections and event subscription, and devices on every feeder.

Twelve one-core VMs, 4 million devices. Ranges are p99 over windows of 10 or 15 s, or of 1 s for `bench`. The first four rows used the same machines.

| Clients | 40,000/s | 400,000/s for 10 s | Node CPU at 40,000/s |
|---|---|---|---|
| `bench`: one per shard | 40 to 95 ms | 90 to 375 ms | 35 to 85% |
| 2 | 40 to 60 ms | 170 to 870 ms | Not recorded |
| 10 | 70 to 120 ms | 3.7 to 4.1 s | 51 to 92% |
| 100 (the load hosts were saturated too) | 1.2 to 4.4 s | Not run | 100% |
| 100, through three more VMs that run a prototype gateway | 95 to 170 ms | 8.5 to 9.1 s | 40 to 80%; gateways 55 to 95% |

In the last herd, gateways and nodes were both full and one node lagged; the cause was not isolated. With 10 clients, one
machine lost and then a storm of deratings, p99 was 0.2 to 1.8 s and quotes reached 2.2 s.

Three pinned cores, 1 million devices:

| Clients | Offered | p99 |
|---|---|---|
| 2 | 150,000/s | 87 ms |
| 100 | 20,000/s | 88 ms |
| 100 | 30,000/s | 110 to 135 ms once warm |
| 100 | 90,000/s | 9 s |
| 100, through two more cores of a prototype gateway, each 48% busy | 90,000/s | 114 ms |

So batching twice is necessary, and not sufficient. The study flushes every 20 ms in each direction, on top of the client's
and the leader's timers; aligning the four stages is untried.

On a VM with 10 clients, commands were 17% of the process's samples and price rounds 20%. The rest was mostly sockets, TLS,
thread hand-offs and subscriptions. The process took 38% of the core, and the whole machine about twice that, with 70 threads
and 19,000 context switches a second. A full book with no commands takes 20 to 40% of a VM. `EventSubscription` reads and
filters the whole history for every subscriber.
