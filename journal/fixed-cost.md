# A node's fixed cost

## Problem

On separate one-core machines, a node was 50% busy with no commands, 62% at 165 commands/s and 66% at 830. The peak's p99 on 48 machines was 297 ms, and a herd's 11.5 s.
The targets there are 40%, 100 ms and 2 s.

## The model

This is the model of [packet-cost.md](packet-cost.md): pinned nodes in network namespaces, each behind a forwarder on its own core that spins for 100 µs a packet. It now has two cells,
so that shards also exchange messages between cells, and each of the 100 clients has a stream to both. With 500,000 devices a node has as many as one of 48 machines.
It was 38, 48 and 71% busy at the three loads.

Where a table says so, a real-time process also takes each core in bursts of random length, 5 ms on average, as steal time does. Real steal time grows with a machine's wake-ups, and this does not.
Temporary switches alternated the settings within one run, on a shared 32-core virtual machine. **Its CPU figures differ by up to 12 points between equal periods,** so the tables give counts.
Counts are for one node and second. At 3,300 commands/s, one cell had 2,537 packets, 28 entries, 61 fsyncs and 2,144 wake-ups before the changes, already in long rounds.

## Counts before

One run at `adb5f1cb`. Floors are in parentheses, for rounds of 40 ms.

| Commands/s a node | 1 | 165 | 830 |
|---|---|---|---|
| Rounds, ms | 10 | 20 | 20 and 40 in turn |
| Entries that it proposes | 15 (4) | 50 (25) | 37 (25) |
| Appends with an fsync, on three replicas | 37 (12) | 107 (56) | 82 (56) |
| Clients' requests | 6 (6) | 155 (145) | 495 (440) |
| Responses to clients | 422 (175) | 461 (260) | 665 (490) |
| Bare acknowledgments between it and clients | 422 (175) | 429 (230) | 458 (240) |
| Packets within the cell, and their bare acknowledgments | 212; 94 (110; 0) | 574; 194 (330; 0) | 570; 198 (360; 0) |
| Packets to and from other cells, with acknowledgments | 64 (64) | 66 (66) | 96 (90) |
| All packets | 1,221 (530) | 1,880 (1,030) | 2,481 (1,620) |
| Wake-ups: event loop; log; other Raft threads; apply threads; the rest | 404; 197; 390; 173; 200 | 849; 512; 670; 381; 230 | 853; 420; 520; 293; 280 |

The floor for clients is a request and a response for each client with a command in the round, a heartbeat every 250 ms for the others, 40 quotes, and an acknowledgment for each response
that no request follows within 40 ms. Within the cell it is two relay frames, two frames of decisions, an append and its response each way, and the heartbeats.

## Each change alone

| Change | Load | Without | With |
|---|---|---|---|
| A watermark alone waits up to 180 ms for the relay's next response. Three shards' ticks had each caused one | 1/s | 1,221 packets, in another run | 736 |
| | 165/s | 1,905 | 1,564 |
| | 830/s | 2,085 | 1,961 |
| A cell keeps long rounds, where it had alternated | 830/s | 2,721 packets, 110 fsyncs and 2,918 wake-ups at 20 ms | 1,961, 58 and 1,950 |
| Summaries and unchanged signals join the next entry, and start none | 1/s | 15 entries, 37 fsyncs, 727 packets | 11, 28, 710 |
| | 165/s and more | Every round has an entry anyway | No gain |
| A relay that has just missed its round gets a second entry. Steal time of 5, 8 and 20% | 830/s | p99 of the median second 140 ms | 129 ms |
| A relay whose timer fires late waits 2.5 ms more, for the requests that the same stall has held | The same | 140 ms | 128 ms |
| Both | The same | 140 ms, 2,069 packets | 118 ms, 2,062 packets |

The last three rows have 28 seconds for each setting, whose quartiles were 120 and 151 ms without either, and 109 and 136 ms with both. So each alone is within the noise, and both were [undone](#each-change-on-separate-machines).

A watermark could have waited for the heartbeat, with no timer of its own. A shard would then sometimes be silent for two heartbeats, and clients take 500 ms as a sign of failure.
A changed signal still starts an entry, because its recipient passes it on at once, perhaps to a third shard.

### When rounds are long

Long rounds cost latency while a core has a reserve, even with steal time:

| p50; p99 of the median second, ms | 20 ms | 40 ms |
|---|---|---|
| 165/s | 26; 57 | Not measured without steal time |
| 165/s, steal time of 5 to 20% | 31; 73 | 46; 106 |
| 830/s | 32; 74 | 45; 85 |
| 830/s, steal time of 5 to 20% | 36; 97, at 81% busy | 51 to 61; 110 to 145, at 67 to 78% |

So a p99 of 100 ms and 40% CPU pull in opposite directions. The first version began long rounds at 50% and ended them at 30%, which gave up the p99 at 165/s for nine points of CPU.
They now begin at 75% where packets are costly, and end at 50%. Short rounds raised the load by a factor of at most 1.4, which stays below 75%.
There they last at least a minute unless the node falls idle; on loopback that minute [cost the main job its p99](peak-throughput.md#the-minute-of-long-rounds). They end in rounds of 20 ms, not 10.

Load outside the process counts only up to the process's own. That one rule replaces the minimum for the process, which long rounds could also cross.

## A herd

In a herd every client has a command in every round. Packets and the event loop then took 49 points of a core, and the markets 24, while commands waited for seconds.

Three nodes with steal time of 10, 10 and 30% got 13,300 commands/s each for 10 s, several times in one run. The figure is the worst second's p99 in each herd.

| Change | Without, s | With, s |
|---|---|---|
| The relay asks a client whose batches keep waiting over 300 ms to send every 160 ms | 19.1, 12.8 | 5.9, 8.8, 11.1 |
| That client's answers from the cell's other shards also share responses. Another run | 6.6, 10.0, 10.5 | 3.1, 4.0, 5.0 |
| The client merges the small batches that it repeats after a refusal, since its window counts batches. Another run, at 15,300/s. Not kept | 7.2, 10.8, 14.7 | 11.0, 14.9, 15.8 |

| Option | Why not |
|---|---|
| Rounds of 160 ms for the whole cell | One token's backlog would delay every other token, and the cell would need a second or two to agree |
| The client measures its own latency | The relay would still send a response in every round |
| Pace a client after one late answer | A pause of 300 ms would then slow the following second too |

The price is that a client behind one shard's backlog waits up to 320 ms longer for the cell's other shards. Clients of earlier releases wait at most 50 ms for a batch, and gain only the shared responses.
A client also forgets an interval after 2 s without a request, so that its next command does not wait for the rounds of a load that has ended.

## All together

One build with and without these changes, alternately, three times each, on an idle 32-core machine. The four settings ran side by side. A run that failed or reached the script's time limit has no figure.
No finished run had a violation, and the energy served was equal to 0.1 points. Latencies are those of the median second, except the herd's.

| Load of a node | Figure | Without | With |
|---|---|---|---|
| 1/s | Packets | 1,271, 1,272 | 783, 716, 809 |
| | Busy, % | 32, 33 | 30, 26, 25 |
| | p50, ms | 16, 11 | 26, 21, 23 |
| 165/s | Packets | 1,941, 1,889, 1,880 | 1,322, 1,330, 1,270 |
| | Busy, % | 61, 58, 56 | 46, 47, 40 |
| | p50; p99, ms | 28; 67 and 28; 77 | 38; 71, 37; 71 and 38; 71 |
| 830/s | Packets | 2,507, 2,787, 2,834 | 1,946, 1,945, 1,937 |
| | Busy, % | 60, 69, 64 | 51, 52, 50 |
| | p50; p99, ms | 29; 66 and 26; 52 | 40; 66, 40; 70 and 39; 73 |
| 3,300/s | Packets; busy, % | 2,430; 65, 2,418; 67 and 2,417; 67 | 2,404; 66 |
| A price herd of 11,700/s, with steal time of 10, 10 and 30% | p50, s | 0.90, 0.76, 0.66 | 0.23, 0.48, 0.22 |
| | p99, s | 14.5, 12.5, 10.7 | 7.6, 6.6, **13.0** |
| | Oldest quote, s | 1.3, 1.3, 1.5 | **1.1, 1.1, 1.3** |
| 15,000/s on loopback | p50; p99, ms | 36; 76 and 33; 69 | **49; 84, 47; 82 and 46; 77** |

The reserve costs about 10 ms of median latency. The three loads followed each other at intervals of 16 s, so the lower two probably still had the longer rounds of the one before.
At 3,300/s both builds had long rounds, and nothing changed. In the herd, the third run is no better than those without the changes.

**Loopback became slower,** because one burst began a minute of long rounds. The minute now holds only where packets are costly; these runs preceded that.

**The model's gain did not hold on 48 machines.** From `adb5f1cb` to `a89b3900`, which has other changes too, the median second's p50 rose from 50 to 65 ms and its p99 from 175 to 224 ms,
and a node's load fell only from 68 to 64%. That is one run each, on the same machines. The model has no propagation delay, and its load generator has no tunnel.

## Each change on separate machines

The question: which change made those machines slower? The 60 machines ran as separate cells of three, each with 100 clients. Six switches changed every 6 s, at random and independently in each cell.
The table has each switch's factor on the median second's p99, from a regression on logarithms with a term for each cell, and its standard error. Two more cells at the higher rate were overloaded by the short rounds, and are left out.

| Switch | 830/s a node: 12 cells, 305 periods | 3,300/s: 5 cells, 143 periods | Verdict |
|---|---|---|---|
| Rounds of 40 ms, not 20 | 0.95 ± 0.06, and 1.12 on the p50 | 0.46 ± 0.14 | Kept |
| Clients behind a backlog send every 160 ms | 1.02 ± 0.06 | 0.79 ± 0.14 | Kept |
| A second entry for a late relay | 1.00 ± 0.06 | 1.19 ± 0.14 | **Undone** |
| The relay's wait after a stall | 1.08 ± 0.06 | 0.91 ± 0.14 | **Undone** |
| Followers at nice 10, as before | 0.97 ± 0.06 | 1.48 ± 0.14 | Equal priorities stay |
| The optimizing compiler at nice 11, as before | 0.87 ± 0.06 | 0.90 ± 0.15 | Nice 5 stays, because 11 [lets a cell collapse](bugs/bug-starved-compiler.md) |

**The machine matters more than any switch.** At 830/s, six cells had a p99 of 73 to 123 ms with either round, and the other six 136 to 313 ms. A cluster's p99 is that of its worst cells.
The threads' times showed another cause, which no switch covered: [standbys that replayed their log in bursts](thread-priorities.md).

## What was not built

| Option | Measurement |
|---|---|
| Events wait 125 ms, not 60 | 1,961 packets became 1,930 |
| No wait for a late relay, with second entries only | 28 entries in place of 23, and no lower p99 |
| One connection for each pair of nodes, so that data carries the acknowledgments | At most 150 packets |
| Clock, hash and memory reports in one frame | About 20 frames a second in all |
| Fewer timers | About 250 wake-ups a second by their periods, in threads that use about one point together |

## What stands in the way

| Obstacle | Measurement at 830/s |
|---|---|
| **40% CPU is missed.** Most commands have packets of their own, because a client sends a cell one command in a round | 1,961 packets against a floor of 1,620. They take 23 points, and the event loop 10. The markets take 11 to 13, and Raft and the log 4 |
| **A p99 of 100 ms is missed** where steal time forces long rounds | A command waits up to 40 ms for its round. The median request then spends 8 ms until its proposal, 7 until it is applied and 3 until its response, and a stall of any of three machines adds to that |
| **A herd's p99 of 2 s is missed** once the herd exceeds the slowest leader's capacity | Tokens take turns, so the largest clients bear the whole excess. In herds with a p99 of 7 to 11 s, the p50 was 0.2 to 0.6 s, and the commands of the first seconds waited longest |
| A collection of 89 ms after a herd | No batching can keep a command under 100 ms, so that expected failure in `SequencerTest` remains |

**Wrong guesses:** that entries for market messages were a large part of the idle cost; they are four entries a second. And that long rounds would be better for latency wherever packets are costly.
