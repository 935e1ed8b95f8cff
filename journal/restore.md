# Trading again after lost log entries

## Problem

Escrow is safe because `granted` and `released` only grow. A restore or a forced recovery sets them back. `RecoveryTest`
rolls one shard back under a 10 kW limit, with and without the rule below:

| Case | Without the rule | With it |
|---|---|---|
| A feeder forgets a release, and is cut off | 15 kW sold | 10 kW |
| A parent forgets a grant | 15 kW sold | 10 kW |
| A feeder's message versions go back 100 s | Its parent ignores it, and it gets 5 kW of a free 10 | 10 kW |
| The same feeder's quote versions | Reused | New |

## Options

| Option | Verdict |
|---|---|
| A consistent cut across shards | Needs a pause or markers on every link, and does nothing for a forced recovery |
| Set every allowance to zero | Curtails every fill in the subtree |
| Freeze until each peer has reported its totals | Not enough. If a parent and a child lost the same release, they agree with each other, and both are wrong |
| The same, then fit the exposure to the allowance, and resume from the root down | Chosen |

The trigger is not an operation, which a command could overtake. The upper half of the Raft term already counts recoveries,
so the first entry of such a term starts the recovery on every replica and in replay.

Quote versions jump by the market time in milliseconds, and the others [to a value of the epoch](recovery-epoch.md). A constant jump would repeat quote versions when one backup is restored twice.

## What failed

- A restored fill whose cancel was lost raises the feeder's floor above its allowance, which a parent reads as a request to
  curtail siblings. A recovering market now caps its floor and curtails its own fills.
- The randomized test rolls up to five shards back to different points, with lost, repeated and delayed messages. 2 of 3,000
  seeds never resumed. A feeder had to curtail a buy that backed an obligation. Its raised floor stayed behind the deadband,
  and a recovering parent grants only up to floors. A floor above the allowance is now always reported, and 10,000 seeds pass.

## On real processes

Six nodes ran a fleet. One node was killed, and 20 s later so were its two peers, so the forced recovery lost 20 s of three
shards while the other cell kept its data. All markets had resumed at the first status check, 10 s later, and the audit was clean.

## What it cannot do

A lost fill is still followed by its device, and no market knows of it. Only the clients can repair that.

## A child that the recovery forgot

A recovered parent reconciled with the children in its own state. An independent check lost an `add-feeder` whose feeder lay in
another cell: the parent granted its headroom again, and 280 kW was firm under 200 kW.

| Source of the list of children | Why it is not enough |
|---|---|
| The control state | It is usually in the same cell, and loses the same change |
| The child's next summary | A child that is cut off sends none, and a timeout must free nothing |
| **Every shard's list of markets** | Kept. It also repairs the control state |

A recovering parent also adopts any child whose summary arrives.
A new cell opens only once [every possible survivor knows it](bugs/bug-15-forced-recovery.md). The price is that a recovery waits for every cell. I had assumed that it needed only the parent's own peers.
