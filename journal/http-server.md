# The HTTP server library

## Problem

HTTP ran on a hand-written connection handler over Netty's codec. It sent chunks to HTTP/1.0 clients, and dropped a pipeline
of 150 requests. A node has one core, so a replacement must be asynchronous and need few threads.

All figures are from a 32-core machine that other builds kept at a load average of 15 to 35.

## Candidates

Each served one asynchronous route on one pinned core, three times in turn. The rate is that of the first 2 s of a cold JVM
under `wrk -c64`, which is what a node sees after a failover.

| Library | Jars | CPU to the first answer, s | Threads | Answers to 1,000 pipelined requests | Requests/s |
|---|---|---|---|---|---|
| Vert.x Web 5.2.3 | 8 MB | 2.3, 1.7, 1.7 | 17 | 0 | 5,700, 4,400, 3,100 |
| Reactor Netty 1.3.9 | 20 MB | 1.8, 1.9, 1.7 | 16 | 69 | 2,800, 3,000, 3,300 |
| **Jetty 12.1.15**, without servlets or a router | 2 MB | 1.9, 1.3, 1.5 | 21 | 1,000 | 16,800, 10,600, 17,000 |

I expected to choose a library on Netty, which gRPC already loads. With their defaults, both failed the pipeline that was the
reason for the change. Jetty runs on three threads of its own, which also takes TLS handshakes off the event loop of Raft.

Jetty now owns connections, framing, timeouts, 100-continue and path matching. The package did not shrink: typed input, JSON
errors and the new [quotas](token-limits.md) are particular to the product, and two gaps needed code.

## Gap 1: TLS

A new connection and one request, measured by a Python client in single runs, took 4.0 ms before, 12.3 ms with Jetty on the JDK's
TLS, and 4.5 ms with Jetty on the BoringSSL engine that Netty already ships. Simple clients open a connection for each command, so the
adapter is worth its 40 lines.

## Gap 2: disconnections

Jetty does not read while it handles a request. A closed event stream would hold its quota until two heartbeats had failed, and
an operator's abandoned change would execute. `DisconnectionDetector` reads ahead. If it finds pipelined bytes instead of the
end, it closes the connection after the response, which makes the client repeat them.

With a node under SIGSTOP, a 100 kW limit sent through it and 3 kW through another, the limit stayed 3 kW in all seven
cases tried (new and kept connections, plain and TLS, a caller that waits and gets 409, or closes).

## Cost

Three TLS nodes, `wrk -c32` on `GET /v1/devices/ev-1` for 4 s after 8 s of warm-up, alternately:

| | Before | Jetty |
|---|---|---|
| Requests/s | 9,500, 4,900, 5,800 | 7,700, 5,000, 7,100 |
| CPU of the node per request, µs | 355, 565, 368 | 453, 594, 416 |
| CPU of the node until the cluster quotes, s | 8.1, 9.8, 7.4 | 9.0, 10.3, 7.7 |

A request costs 5 to 28% more, which includes the new authentication, quotas and metrics. A start costs about 0.5 s more CPU.
