# Detecting a dead, starved or slow leader

## Problem

Every failure cost a whole election timeout, 1.3 s at the client, even when the kernel had already closed the dead process's
sockets. A leader that was starved of CPU [took 4.4 s](slow-leader.md#a-starved-core), because it had to gather reports and hand over by
itself. [The study](data-plane-study.md) had tried a 300 ms timeout, and got ten needless elections around restarts.

## Design

`LeaderMonitor` gives a follower three reasons to suspect its leader. A suspicion only makes the library request and grant pre-votes, so
both followers must share it, and votes, terms and reads are unchanged. The rejected options were ruled out by argument.

| Question | Choice | Rejected |
|---|---|---|
| How does a follower react? | It reports an election timeout of 0 to the library, and runs the library's timer task at once | `TimeoutNow` to itself. That skips the pre-vote, so one follower's broken link would depose a healthy leader |
| What is starved? | The event loop's timer is late repeatedly, while the process uses under a fifth of a core | Late heartbeats or pings alone. A full collection, a herd and a slow follower look the same |
| Who decides? | The event loop sends a one-way notice, and followers that are not starved themselves elect. An event loop that cannot do so sends no heartbeats either | The leader's own transfer, with several round trips through starved threads |
| Silence | 700 ms and four heartbeats: a 175 ms gap and a 270 ms full collection leave 255 ms | 500 ms, which leaves 105 ms |

## Results

Longest wait of a command, in seconds. Each row exercises one rule. The builds are `58e9567` and `9d6a219`. They ran side by side on four
cores each of a busy shared machine, and swapped cores between seeds 7331, 7332 and 7333. A calm second's longest wait was about 0.12 s.

| Fault | Before | After |
|---|---|---|
| SIGKILL | 1.33, 1.48, 1.38 | 0.38, 0.26, 0.93 |
| SIGSTOP for 3 s | 1.28, 1.35, 1.41 | 1.04, 0.93, 1.01 |
| 20 busy processes on the core | 4.11, 3.18, 1.88 | 1.29, 0.91, 1.58 |

**The targets of 0.3 and 1 s are each met in only one run of three.** In the 0.93 s run the election took 20 ms. The winner had been starved
5 s earlier, and took 0.6 s to apply its backlog. A first run with four generator cores gave 0.21, 0.91 and 0.83 s, and `fault-check`
gave 0.24 s at worst in three kills. The client probes every 15 ms for 400 ms after a leader fails, instead of every 75 ms; that gain was not measured alone.

## What failed

- Two immediate pings confirmed a closed connection, and `close_connections` then caused elections. With 25 ms between the pings, 50 closures caused
  four suspicions, and none of them an election.
- A starved *follower* deposed a healthy leader. By the library's source, a leader dates its own lease from its slowest follower, and grants
  pre-votes once that is a timeout ago. A leader now grants none. This may also explain the study's ten elections.

## A slow machine, before a herd

The saturation rule needs a leader that is already 60% busy. The new rule compares 8 s of ordinary load.

| Measure, leader ÷ follower | Healthy | With three busy processes on the leader's core | Verdict |
|---|---|---|---|
| Elapsed apply time | Mostly 0.2 to 0.7 | 0.3 to 1.0 | Useless. A follower's elapsed time shows its low priority, and the scheduler does not delay a leader that needs less than its fair share |
| CPU time ÷ the share of the core that others leave | 0.8 to 1.4 | 1.0 to 1.7 | Kept, with a threshold of 2.5 |

The second measure reached 3 to 11 on healthy nodes in their first 40 s, probably from compilation and page faults, so a replica's first minute does not count.
Keeping reports for the longer window also let the saturation rule span a 3 s pause, which caused one needless transfer. It now reads only recent reports.

**This rule has unit tests and no measured gain.** With three busy processes, the older rules moved the shard after 1 and 8 s in two runs, before the herd. The new rule
is for a slower processor, or a hypervisor's steal time. An attempt to imitate that, by restarting a node without C2 and inlining, made it so slow that it never led.
