# The HTTP gateway

## Problem

Simple clients, operators and the dashboard need JSON on any node. The node's event loops also carry Raft and orders, and
its heap belongs to the order books. HTTP must therefore neither block a loop nor hold memory without a bound.

All figures below are from three local node processes (1 GiB heap each, not pinned, plain HTTP, fsync on) with
`examples/small-network`. The 32-core machine ran other builds, at a load average of 45 to 140. They show orders of
magnitude, and are not per-core figures.

## Commands: a gateway over the Java client

Each route calls the Java client with the caller's token. Calling a local shard directly would save a hop for a third of
the requests, but would repeat routing, retries and authorization. It was not built.

wrk, closed loop, 10 s a run, places and then amendments for 10,000 new devices of one feeder, all answered with 200:

| Connections | Commands/s | Median, ms | p99, ms |
|---|---|---|---|
| 256, cold JVM | 6,800 | 29 | 472 |
| 256, three warm runs | 10,500 / 10,700 / 9,800 | 24 / 22 / 26 | 52 / 55 / 45 |
| 1 | 90 | 10 | 53 |

Enrolling 10,000 devices in one request took 1.6 s cold and 0.15 to 0.2 s warm.

Wrong guess: that sharing the client's device cache between tokens was harmless, since the shard checks every call. An
aggregator got 403 for another's device if it was cached and 404 if not, because the lookup omitted devices outside the
token's scope. A test that asked for one cached and one uncached device found it. The lookup now reports them as forbidden.

## Streams: pull, not push

A streamed body is asked for its next chunk only after the socket has accepted the previous one. For Server-Sent Events a
chunk is a page of the device's stored history. Resuming, failover, revocation and slow readers then need no code of
their own.

The price is polling: every 0.1 s after an event, slowing to 0.8 s. With 1,000 idle streams the three nodes together
used 0.49 to 0.75 cores, against 0.16 to 0.28 with none. A subscription for each stream was not built: it receives a
message on every 250 ms tick, which is more than polling sends. One subscription for each shard, used only to wake the
streams, would remove both the idle cost and the delay. That is the next step if nodes have to serve many streams.

## Memory

The first version bounded request bodies and kept one unsent chunk for each connection. That is a bound, but by
calculation a useless one: 2,048 connections with a 3 MB list of markets each are 6 GB. Requests and unsent responses now
share one 64 MiB budget. The first 16 KiB of each is exempt, so commands still work when the budget is spent.

A day's settlement for 9,312 markets is 447,000 rows, so the export reads one window of slots at a time.

| Window | Export of 380 days, five markets |
|---|---|
| Two hours | 29 s (one run) |
| As many slots as give 20,000 rows: chosen | 0.07 to 0.14 s (three runs) |

## Status codes

A sequence gap is 429 and a reused sequence is 400. 409 would describe both better, but the fixed interface has clients
retry exactly 429 and 503, and a gap is retryable while a reused sequence is not. Unknown fields are rejected, since
ignoring a misspelt `limitPricePerMwh` would buy at any price.

## OpenAPI

The description is a file, not generated from the code, so that it is an independent statement of the contract. The API
tests validate their JSON exchanges against it with undescribed fields forbidden, and compare its routes and enums with
the code's.

## Single commands through a cold node

On twelve machines, the first 500 commands through a node had a p99 of up to 131 ms and a maximum of 705 ms. Twelve local nodes with TLS and 100,000
devices reproduce that. The gateway node has a core, the other eleven share three, and each run sends 500 commands for new devices through another node.
The three runs of a row follow each other on one cluster, which warms up meanwhile. The rows were not alternated.

| | p50, ms | p99, ms | First command, ms | Classes loaded |
|---|---|---|---|---|
| Before | 51, 41, 38 | 133, 75, 77 | 996, 904, 988 | 740 |
| Lookups without a read barrier, and a warm-up thread | 33, 26, 23 | 81, 59, 56 | 502, 427, 445 | 300 |
| With `?feederId=` too; the fourth and fifth run on that cluster | 11, 12 | 40, 39 | 272, 304 | 250 |

The maximum is always the first command, which loads classes, fetches the routing table and connects to every leader. The warm-up can shorten only that one.
The median is the lookup: it asks every shard, and each leader then asked both followers. A device's feeder never changes, so now only a negative answer is
confirmed. Batching was suspected too, but an idle stream does not wait, and a lookup waits 2 ms.

A lookup still grows with the number of shards. A Bloom filter for each shard would end that. It was not built, because the gateway has only its callers'
tokens, and a filter would tell an aggregator which other devices exist.

## The fleet stream

A cursor has a position for each shard: about 130 bytes with 12 shards and 12 kB with 1,000. As the `id` of every event it could
outweigh the event. As the `id` of every thousandth, a reconnecting client would repeat events. A message therefore holds up to
1,000 events and one cursor, and Server-Sent Events deliver a message whole or not at all. A slow reader pauses the
subscription at 2,048 queued events, through the class that the gRPC gateway uses.

In one run on three TLS nodes, 40 batches of 4,000 commands took 71 to 240 ms each after a first of 721 ms. A reader that stalled
for 4 s, and whose node was killed, received all 160,000 events once and in order.

At first the response waited for the stream's own subscription to hear from every shard. A backlog could pause that subscription
first, so about one request in five with a lost cursor waited 3 s and got 200 and an abort instead of 410. A separate subscription that
discards its events now checks the cursor.
