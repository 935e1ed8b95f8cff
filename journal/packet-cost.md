# The cost of packets

## Problem

Twelve one-core virtual machines decided 40,000 commands/s with a p99 of 176 ms in the median second, and [2 to 10% idle](where-time-goes.md).
Loopback did not show the cause, because a packet costs a tenth as much there.

## A model on one machine

Each of three pinned nodes and the load generator ran in its own network namespace, behind a TUN device. A process on the node's own core forwarded
the packets, counted them, and spun for 100 µs on each. With `bench --devices 1000000 --clients 100 --rate 10000` and TLS, that is one cell of the twelve machines.
It gave a p50 of 63 ms and a p99 of 130 ms, with 4 to 14% idle; the machines had 72 ms, 176 ms and 10%. It has no propagation delay, and its markets are a quarter faster.
The machine was busy, with a load of 40 to 70 on 32 cores and up to 3% steal time. Latencies are those of the median second, and counts are for one node and second.

## The length of a round

A temporary switch fixed the interval on all nodes, for 12 s at a time within one run. Rows with two figures ran twice.

| Round | Packets, in and out | Tunnel, % | Event loop, % | Idle, % | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Each node's own choice, as before | 3,630 | 44 | 14 | 10 | 62 | 126 |
| 20 ms | 3,980 | 48 | 16 | 0 | 447 | 721 |
| 30 ms | 3,430, 3,240 | 42, 39 | 14, 14 | 2, 13 | 71, 45 | 165, 101 |
| 40 ms (chosen) | 2,550, 2,540 | 32, 31 | 12, 11 | 19, 27 | 54, 48 | 112, 86 |
| 50 ms | 2,170 | 28 | 11 | 24 | 61, 61 | 111, 114 |

The nodes already had rounds of 40 ms for this case, and did not stay in them. Long rounds lowered an entry's wait below 8 ms, which ended them, and the core filled again.
Each node also chose alone, so one with long rounds still paid for its peers' short ones. Two changes fix that:

- Load outside the process counts like a long wait. Unlike the wait, it shows the cost of packets while the core has a reserve.
- A saturated node says so in its hash reports, and its cell follows.

With both, the cell stayed in long rounds: 2,490 packets, 29% idle, p50 46 ms and p99 92 ms.
