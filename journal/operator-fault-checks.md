# Checking the operator's side, gateways and standbys under faults

## Problem

The [fault check](fault-checks.md) passed 686 faults while three ways to overload a wire were open: a late call reversed a
derating, a missing forecast counted as zero, and a recovery forgot a feeder. Its operator sent one limit at a time through
one Java client, its grid had no base load, and it never forced a recovery. A model that wrote none of the product extended it
from the invariants and the manual.

## Options

The rejected ones were ruled out by argument.

| Question | Choice | Rejected |
|---|---|---|
| How are changes judged? | Each setting and slot is a register with random values. An executed write overwrites all that precede it, and a read must return one that is left | A linearizability search. It lets a timed-out write execute at any later time, which is the bug |
| When are overlapping calls ordered? | From 1 s after the client read the body. The manual promises 0.5 s | The call's start: a handshake with a stopped node delays the request by seconds |
| What may a gap in the forecasts assume? | No more headroom than zero load gives, nor than the node's most favourable forecast | The product's formula, which would only compare the code with a copy |
| How is a forced recovery checked? | Two kinds. Killing the nodes in turn leaves a current survivor, so every promise must hold under load. A lossy one runs last, with its own orders | Rewinding the checker's history, which would also excuse real losses |
| How is a gateway's feed checked? | An aggregator's feed must equal the direct one, within its scope | Separate runs for each path, in which no repeat crosses paths |

## What it found

| Seed | Symptom | Cause |
|---|---|---|
| 2001 | 27.7 kW sold where 24.4 kW fitted | The gap in the forecasts, before its fix |
| 2002 | An acknowledged feeder was unknown | The route came from a node's cache |
| 2006, 2007 | Events "expired" after 1 s | A page past the end had become an error |
| Suite | A supply change was superseded by an earlier one | Its ticket was dated back by real time, for which the simulated clock had halted |
| 2016 | A healthy shard sent nothing for 90 s | By the code, not by a thread dump: repeated decisions were read from compressed history while the stream was silent, so the client sent them again |
| 2018 | Commands waited 4 to 5 s through a gateway, and 1.5 s directly | A cell without a majority held up the other cell's commands in the client's one queue |
| 2101 | A sequence gap had no answer for 95 s | The client retried it while any later command of the device was in flight |
| 2107 | `cluster resume` blocked until the client's timeout | It waited for a stopped node that the status still called reachable |

## Wrong guesses

- A market shows the wider of two forecasts while one is pending. Comparing it then failed seeds 2003 to 2005 falsely.
- Recording a request on the HTTP client's thread delayed it by 1.1 s, which looked like a reversal.
- One decision per feeder no longer shows a recovery when there are two clients. Seed 2018 charged 16.8 s of one fault's
  backlog to the next. A fault now ends only when every earlier command has its answer.
- The lossy recovery did not add lost feeders again, as the manual requires (seed 2013).
- Closing the clients failed their pending commands, which hid why seed 2021 had ended.
- I planned 3 cores for each cluster. One needs up to 7 during faults, so six did not fit on 24 cores, and 500 faults were not reached.

## Runs

Each seed ran once, on a shared 32-core machine. Seeds 2001 to 2009 and 2013 developed the check; of those only 2008 passed.
Seed 2009 ran a lossy recovery before that fix, and ended on an unknown feeder.

| Seed | Options | Faults | Load average | Result |
|---|---|---|---|---|
| 2010 | `--clock-speed 360` | 68 | 20 to 73 | **Failed** `FAILOVER` only, at 2,018 ms. 40 hours of market time |
| 2011 | `--moves --tls` | 66 | 20 to 73 | Passed |
| 2012 | `--retention-seconds 20 --clock-speed 1` | 34 | 67 to 99 | Passed. Reading the compressed history again took 6.5 minutes |
| 2014, 2015 | `--standby` | 0 | 190 | **Failed** to warm up |
| 2016 | `--standby --clock-speed 360` | 3 | 120 to 130 | **Failed** `RECOVERY` |
| 2017 | `--standby --nodes 3 --rate 300` | 3 | 130 | Passed. Both paths from here on |
| 2018 | `--standby --clock-speed 360` | 36 | 50 to 100 | **Failed** `FAILOVER` only |
| 2019 | `--standby --moves --tls --retention-seconds 20` | 36 | 30 to 50 | Passed |
| 2020 | `--clock-speed 1` | 36 | 30 to 45 | Passed |
| 2021, 2101 | `--clock-speed 360` | 0 | Up to 245 | **Failed** before a fault had ended |
| 2102 to 2106 | Various | 7 | Up to 240 | Stopped once seed 2101's defect was known. None was making progress |

## Final runs

Seeds 2107 to 2109 ran with a one-line patch for seed 2101's defect, just before the committed fix. Only seeds 2112 and 2113
ran with every later change, including the fix of `cluster resume`. The load average was 45 to 130, and 22 to 45 for those two.

| Seed | Options | Faults completed | Result |
|---|---|---|---|
| 2107 | `--faults 68 --clock-speed 360` | 3 | **Failed** `RECOVERY`: the blocked resume |
| 2108 | `--faults 68 --moves --tls --retention-seconds 20` | 70 | Passed, with 229 moves |
| 2109 | `--faults 68 --standby` | 70 | **Failed** `FAILOVER` only: 2,070 ms under `slow_writes` |
| 2110 | `--faults 68 --clock-speed 360` | 52 | **Failed** `RECOVERY`: a feeder was added 2 s into the fault, and the backup failed with "markets are moving". Not fixed |
| 2111 | `--faults 34 --clock-speed 360` | 17 | **Failed** `RECOVERY`: the blocked resume |
| 2112 | `--faults 8 --kinds resume_without_leader` | 8 | Passed |
| 2113 | `--faults 12 --clock-speed 360`, six kinds | 12 | Passed |

The three runs that failed `RECOVERY` did not reach the replay and the audit. In seed 2109 a command waited 6.5 s through the
gateway while direct ones waited at most 2.1 s; the cause is not known.

The planted bugs ran on seed 2110's build. Fourteen gave their expected violation. Without fsync, the power loss damaged all
three logs and the replicas refused to start, so the check failed `RECOVERY`. The script expects lost data and counted a miss;
that expectation is unchanged.
