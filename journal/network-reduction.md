# Reducing a network model to a capacity tree

## Problem

Markets need a tree of active-power limits. A model has thousands of lines, ratings in amperes and kVA, and perhaps
loops. SimBench's MV1.101 with its low-voltage networks has 16,447 buses and 5,393 lines.

## Which branches become markets

| Option | Result |
|---|---|
| Transformers and feeder heads only | Not built: it misses a weak line behind a strong one |
| Those, and every line weaker than the node above it | 495 nodes in 6 levels. **Wrong:** see below |
| Those, and every line that an opposite flow of the model's own elements can overload (chosen) | 785 nodes in 14 levels; 1,450 in 23 with three times the load |
| The same, as if every customer could import any amount | 3,649 nodes in 32 levels. Used only for a model without devices |
| The same, and export any amount: nearly every branch | 10,050 nodes in 60 levels, for 2,286 devices |

The second option assumed that a line carries at most what the line above it does. With 120 kW of generation between two equal cables, the
market committed 276 kW to a 178 kW cable. The same holds for export behind a load, and inside a loop. The importer now bounds the import
and the export of each subtree, and merges a line only where those bounds prove it safe.

| `simulate`, seed 1, two shared cores | Weaker lines only | Chosen |
|---|---|---|
| `evening-peak` at three times the load: branch half hours overloaded in the AC power flow | 1 | 0 |
| Energy served | 99.17% | 99.25% |
| Time | 65 s | 150 s |
| `export-congestion` at 1.2 times the generation: branch half hours overloaded | 20 | 20 |
| Time | 53 s | 152 s |

Those 20 are on one line that base load loads to 104.6%, and below which no fill flows: schedules elsewhere lower the voltage. The last two options were
imported but not simulated. They would also cover devices that are enrolled later, which have no bus, at 5 to 13 times the markets.
Assuming that a model without devices gains batteries too made every customer's line a node, and was dropped.

A loop is contracted to one node with its lowest rating. Opening it at its weakest branch looks conservative and is
not, because that branch still carries flow.

## Devices that are enrolled later

Batteries beside a merged line and chargers below it can overload that line. Limits on net flow cannot prevent that in any feeder with two buses, so a safe tree needs a feeder for each customer.
That is the last option above, which was built first, and undone.

| Model | Nodes and levels now | With a feeder for each customer |
|---|---|---|
| SimBench `1-LV-rural1` | 12 in 5 | 24 in 7 |
| IEEE European LV | 3 in 3 | 111 in 25 |
| `mv_oberrhein` | 26 in 5 | 277 in 31 |
| SimBench MV1.101 with its low-voltage networks | 785 in 14 | 10,050 in 60 |

On a busy machine, `simulate` of the last took 17 s for its first fifth with the present tree, and 214 s with the larger one, when it was stopped. The tree has 4.4 markets for each device, so 4 million devices would need
17 million markets. By `createMeshSection`, every loop with customers would also get limits of 0.

The tree now stays as it is, and [enrolment carries the bound](bugs/bug-later-devices-overload-merged-line.md). One direction of a merged line is safe while either the flow below it fits its rating, or the opposite flow beside it fits the
difference to the head's rating. So each line leaves some slack for added import or for added export. The importer bounds export where it can, which leaves chargers unlimited, and divides the slack among the feeders below the head.

| Model | Feeders | With room for one more 7 kW charger | For one more battery of 7 kW import and 5 kW export |
|---|---|---|---|
| SimBench `1-LV-rural1` | 7 | 7 | 4 |
| IEEE European LV | 1 | 1 | 0 |
| `mv_oberrhein` | 15 | 15 | 2 |
| SimBench MV1.101 with its low-voltage networks | 529 | 428 | 199 |

| Other option | Verdict |
|---|---|
| Lower the feeder's import limit by the export ratings that were added | An aggregator's enrolment would curtail others, and the protecting limit can be an ancestor's, on another shard |
| Let the first enrolment choose between bounding import and export | Two feeders below one merged line could choose differently |
| A feeder that does not net opposite fills | It bounds the gross flow exactly, but changes matching, relief and curtailment |

## The margin

`tools/check_power_flow.py` rebuilds the network in power-grid-model 1.9.68. On SimBench's `1-LV-rural1` it reproduces
the published voltages within 0.00001 pu. With the profiles of 2016-01-01, loads at 1 or 2 times their size overloaded
nothing even without a margin, so they were tripled. Cells are `evening-peak` with seed 1 / seed 2, at power factor 0.95.

| Margin | Branch half hours overloaded by schedules | Highest loading | Highest AC ÷ linear, import |
|---|---|---|---|
| 0% | 35 / 21 | 108.2% / 107.4% | 1.128 / 1.109 |
| 5% | 27 / 24 | 106.4% / 105.2% | 1.132 / 1.139 |
| 8% | 11 / 5 | 104.3% / 104.2% | 1.179 / 1.148 |
| 10% | 2 / 3 | 104.4% / 104.2% | 1.140 / 1.137 |
| **12%** | 1 / 1 | 104.4% / 104.3% | 1.144 / 1.158 |

Base load alone reaches 108.3%. Every run served 100.0% of the energy. The default is 12%, the first whole percentage
above 1 − 1 ÷ 1.128.

## Wrong guesses and open points

- The first default was 5%. That covers only the median ratio of 1.047.
- No margin tried removed the last overload. It went when lines kept their own limits.
- A placeholder was first any current above 10 kA. SimBench has a real line type of 10.4 kA, so the bound is 50 kA.
- In `export-congestion` with generation at 1.2 times and no margin, base load alone loads a line to 104.6%. Schedules
  that respect every linear limit raised the highest loading to 104.9%, and added to an overload in 17 branch half hours.
- Solar at its stored power overloaded 39 nodes with base load alone, by up to 2.8 times, on a January date. The default
  is now a quarter of it, which leaves one.

## What the readers ignored

A 100 A switch in front of a 270 A cable gave a limit of 178 kW, not 66. A SimBench model saved as pandapower JSON had no
vehicles, because each reader had its own rules for what an element means. To find the rest of that kind, both readers
were compared with the column lists in the source of pandapower and SimBench.

| Ignored or misread | Effect | Now |
|---|---|---|
| Switch `in_ka`, fuses in `protection` | Limit too high | Caps the branch, or is a branch between two buses |
| `ext_grid` bounds | Limit too high | Cap the root in each direction |
| SimBench `loadingMax` over 100 | Limit too high, in the CSV form only | Capped, by one function for both |
| Motors, wards, shunts | Base load too low | Constant load |
| `ExternalNet` that is not a slack | A second supply, and so a loop | Load or infeed |
| `profile` in pandapower, and profiles stored with a model | Chargers as base load, wind as constant | Read; `PowerModel` classifies for both formats |
| Storage bounds above `sn_mva` | Device rating too high | The lower applies |
| Tables absent from a fixed list of unsupported ones | No note | Any table with a bus column is reported |

A rated switch could have been a series branch on an auxiliary bus. That was not built: two parallel transformers would
become a loop with half their capacity. The rating is a separate field of the branch, so that a 2 kA breaker cannot
replace a missing cable rating. A rated coupler between two transformers' busbars still makes a loop, which is safe and low.

All but one of SimBench's 6,533 storage units have the bounds `[-sR, 0]`, which would forbid charging. A bound of 0 is
therefore ignored in SimBench models, and respected in other pandapower models.

Checks: pandapower's own example files of versions 2.0.0 to 3.1.2 all import. MV1.101 with a year of profiles, converted
to a 79 MB JSON file by a script, imports in 4.3 s with a 512 MB heap, and gives the same `network.csv` and
`base_load.csv` as its CSV form, byte for byte. pandapower itself was not run, so the fuse layout follows its source and
not a saved file. Reading only the tables that have a needed column let an empty profile file pass; a run over file
variants found that.
