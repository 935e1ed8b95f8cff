# Measured flow

## Problem

Nothing was measured. In an operator's trial, four failed batteries left 28 kW on a 10 kW substation, and no market knew.

## The rule

The plan was: the reduction is the measurement, minus the forecast, minus the highest committed flow of the last 60 s, and each replaces the last.
**That oscillates as soon as the devices obey.** With a limit of 20 kW, 20 kW committed and 6 kW that nobody forecast:

| Reading | Highest committed | Planned reduction | Committed afterwards | Built |
|---|---|---|---|---|
| 26 kW | 20 | 6 | 14 | 6 |
| 20 kW: the devices have followed | 20 | 0 | 20 | 6 |
| 26 kW | 20 | 6 | 14 | 6 |

The wire would be overloaded half of the time. A reading only says that the unforecast load lies between its differences from the highest and
from the lowest recent flow. So the last reduction is clamped to that range. With a steady flow both bounds agree, and the rule is the planned one.
The lowest flow counts from the last rise only, or orders that were placed in the last minute would delay a release by their power.

| Question | Choice | Rejected |
|---|---|---|
| A stale reading that shows an excess | It changes nothing | The committed flow of that time is no longer known, so a late meter would curtail again with each reading |
| A version or a record for each | None. The time orders them, and only the log has them | 80 million records a day in a history that keeps operations for ever. Changes would also be pending all the time |
| Ancestors | Each has its own meter | Passing the excess up as base load moves the supply curve, which reprices the whole tree with each reading |
| Sampling the committed flow | At ticks, scans and readings, and [now](bugs/bug-meter-expects-wrong-flow.md) at commands that change the running slot | In each command it would read two more rows. A fill that is made and cancelled between two samples is missed, which can reduce the capacity by its power until the next readings |
| The forecast in the window | Part of the sampled flow | With the present forecast alone, a lagging meter curtails at each slot boundary where the forecast falls |

## A new forecast

The first version kept each earlier forecast in the window, as if it had been a real flow. A forecast lowered from 13 to 1 kW beside a steady 13 kW then
freed 12 kW at once, and no reading could show the excess for 60 s: 26 kW on a 14 kW feeder. A forecast raised to the measured load counted it twice, and curtailed firm fills.
A raised one also freed export that the meter contradicted. The cause was that a revision, which moves no power, was treated like a fill, which does.

| Option | Verdict |
|---|---|
| Clear the window at a revision | The headroom is sold before the next reading, and the committed flow loses its history |
| Shift the window and the last deviation by the revision | Chosen. The result does not depend on whether the reading or the forecast came first. The deviation keeps its sign, so a forecast that falls to a lower measured load frees the difference |
| Start each deviation from the reduction, and so from 0 | After a cancel the reading is ambiguous, and a correct lower forecast would curtail the next slot |
| Shift a deviation of any age | With a dead meter, each lower forecast would add to the reduction for ever. Only a reading that was fresh in the running half hour contradicts its forecast |

A switched feeder changes its ancestors' forecasts by a real load, so it shifts nothing. One cost remains: a lower forecast for the running slot alone also reduces the next slot, as a reading would.

The mixed simulation missed this, because it took each reduction from the market. Its `REDUCTION` check now bounds it from the reading, the latest forecast and the highest fills,
and a revision follows 60% of the readings in seeds with forecasts. The old rule fails 46 of the first 60 such seeds.

## A feeder in a switch

The first version expected the feeder's flow on both paths, as the capacity reserves it. The path that lacked the feeder then hid that much unforecast load: with 5 kW of it, a switch
stayed `reserved` for 25 kW on a 20 kW substation, and a confirmation sold the old path up to 25 kW for a minute. One meter cannot tell the feeder's arrival from unforecast load of the same size.

| Option | Verdict |
|---|---|
| Expect the feeder on neither path | Safe, but every measured switch curtails the feeder's flow on the path that has it |
| Expect it on the confirmed path only | Safe, but the new path curtails that flow from the switchgear's operation until two minutes after the confirmation, gold included |
| Take the explanation that is nearer to the last deviation | It hides any step of over half the feeder's flow |
| The confirmed path, and on the new one as much as the old parent's meter lacks | Chosen. A switch that both meters show curtails nothing, in either order of the two readings. Hiding load takes an equal unforecast fall below the old parent, or [a meter that lags](bugs/bug-switch-counts-feeder-twice.md) |

The feeder's present flow counts, not the reserved one: with the latter, each curtailment of the feeder would raise the new path's reduction again. An ancestor on another shard keeps the last value.
A confirmation treats the old path's last reading as if the feeder had already left, so its flow stays reserved until a reading shows that.

These tests found a second fault, without any switch. A feeder did not report a negative position that nobody needed for relief, so after a cancel of 20 kW its ancestors
still expected an export of -20 kW, and took a reading of 0 for 20 kW of unforecast export. The running and the next slot now report it.

`REDUCTION` skipped every node that had been in a switch. It now skips only a reading that precedes a confirmation on one path, and also runs while a switch is open.
With the feeder expected on both paths again, it fails 1 of 1,500 seeds, so `MeasuredSwitchTest` is the main guard. Seed 1,069,603 showed that a confirmation must take a sample: the flow from before it
otherwise counted until the next tick, after a jump of the clock too. Another seed showed that the check must allow for the last minute's fills of a feeder that has left, as it does for a node's own.
The feeder's flow was first read at the start of a tick. In seed 1,081,096 a busy shard then curtailed and reported 6 kW inside that tick, so one sample was 6 kW too high and hid load for a minute. It is now read between the tick's halves.

That was still the wrong quantity on the new path. An ancestor's position holds the feeder's last *summary*, so subtracting its present flow left the difference in the window for a minute: 642 W of hidden load in seed 1,097,159,
and a false export in 1,101,329. The new path now subtracts what the new parent has received, and a parent with a reservation defers no row, so that the markets above have it in the same tick.
In seed 1,112,738 a switch explained a reading from before its transfer, and freed 4.2 kW. A transfer now fixes the rise of the last reading.

## Cost

`evening-peak` at scale 0.05 (468 markets, 200,000 devices, 110,000 live orders, 81,000 of them queued), three nodes on three cores of a busy machine, no commands.
All markets report every 2 s: 234 readings a second, which is one cell's share of 9,312 in 10 s. The figures are cores used by all three nodes, in three alternating periods of 12 s.

| Readings | Without | With |
|---|---|---|
| Constant | 0.40, 0.22, 0.24 | 0.28, 0.30, 0.33 |
| Noise of ±3% around the first flow, no deadband | The same | 0.54, 0.63, 0.58 |
| The same, with the deadband | 0.36, 0.24, 0.26 | 0.42, 0.45, 0.74 |
| Noise of ±3% around the present flow, with the deadband | 0.28, 0.30, 0.34 | 0.37, 0.50, 0.55 |

The wrong guess was that most readings change nothing. With export treated like import, nearly every noisy one moves one of the two reductions, hence the deadband.
The first two noisy rows are no fair load: those meters ignored the curtailments, so the reductions grew.

With 200,000 devices a call with all markets takes 20 to 45 ms, and with 1,000 devices 17 to 25 ms. A device has its `curtailed` event 0.8 to 1.0 s after
the call, at both sizes, for a feeder's or a substation's meter.

### Beside commands

`CellBenchmark` with a call added every 10 s ran one shard of the full size: 333,000 devices, 777 markets, 10,000 commands a second, and readings within ±3% of the scheduled flow.
In two profiles of 150 s, side by side and scaled to equal time for commands, the readings added 4% to the engine, or about 5 ms a second. Accepting them takes 0.5 ms a second. The rest is the curtailments,
refills and curves that changed reductions need. By the median of nine cycles, the 3 s after a call cost 140 ms more than the quietest part of the cycle, and the first two calls of a process make ticks of up to 80 ms.

**Wrong guess:** a changed reduction makes its feeder urgent, so one call seemed to defeat the deferral of all feeders. With only those urgent that must curtail, the 3 s cost 155 ms and the longest tick stayed at 45 ms. That was dropped.
What stands in the way is the rule: every rise applies at once, and a full feeder curtails for it. `bench --measurements` times the whole cluster.
