# The cost of a long queue

## Problem

In a shortage most orders are queued, and rebuilding a feeder's curves reads its whole queue. With one shard of 330,000
devices on the benchmark's workload, that was 62% of a tick at 13,000 commands/s.

## What was tried

Single runs on a busy shared machine, so only large differences mean anything.

| Change | Measure | Before | After |
|---|---|---|---|
| Deadband on reported curves | `simulate`, 4,000 devices, time in the markets | 25 s | 5 s |
| Scan interval in proportion to the queue (`ScanThrottle`) | Mean tick at 13,000/s | 100 ms | 38 ms |
| The same | Mean tick at 1,300/s | 27 ms | 25 ms |
| Transparent huge pages | CPU per command | 9.2 µs | 4.8 µs |

The throttle runs on market time, so a fast simulation is not slowed by it. On `herding` at `--clock-speed 2`, buys served
were 90.70% without it and 90.74% with it. A sale above the parent's target bypasses it, so that a derating is not delayed.
Its cost is that a feeder with hundreds of queued orders reports further demand some seconds late.

Huge pages stay off on nodes because of their first-touch pauses ([node process](node-process.md)). Their gain shows that a
command waits for memory, not for arithmetic: finding the device is 31% of it.

## On a cluster

`bench --tls --devices 300000` on three pinned cores of an idle machine, old and new alternately, 10 s after 12 s of warm-up.
No run had a violation.

| Offered | Commit | p99, ms | Server CPU, s of 30 | Firm energy |
|---|---|---|---|---|
| 20,000/s | `baseline` | 213, 183, 187 | 28.2 to 29.8 | 21.1% |
| 20,000/s | `d3c919a`, all changes since | 43, 42, 41 | 14.9 to 16.0 | 49.5% |
| 60,000/s | `5b5e627`, all but the throttle | 2,408, 236, 281 | 27.6 to 29.9 | 50.2% |
| 60,000/s | `977840f`, with the throttle | 53, 53, 55 | 19.8 to 21.4 | 50.3% |

## Wrong guess

Flat tables were expected to give about 1 µs per command, as in the roofline study. That study had one array. A command
here follows a dozen objects for its feeder, each another cache and TLB miss.

## Not tried

- Keep queued demand per slot incrementally, so that no rebuild reads the queue.
- Give a tick a work budget. Every feeder reviews in the same tick, which takes 1 to 2 s at full size, and up to 4.5 s at
  the gate.
- Look up a batch's devices together, and apply it feeder by feeder.
- Use huge pages with a heap that is touched at start.
