# The price round

## Problem

A new energy price in all 32 open slots of 9,312 markets took 0.17 to 0.27 s of CPU on an idle machine. The target is 0.1 s.

The price was a column of each signal row. A change therefore made every parent clear 64 rows (24% of the profile), copy them to each child (19%), and made
each feeder recompute their rents (26%). None of these results depends on the energy price, unless a price cap cuts the rent.

## Options

| Option | Result |
|---|---|
| Skip only the clearing for a row whose price alone changed | Not built. By the profile it saves a quarter |
| One immutable array per tree, passed by reference, and quotes shifted by the difference | Chosen. `EngineBenchmark 4000000 7 0:30 reprice` on a busy machine: 310 to 383 ms became 42 to 71 ms |
| Feeders read the shared array on each trade, and store only rents | Not built. It would add a cache miss to every command |

Near a cap, a change still takes the general path. A third of the remaining time is the queue scans that a new price causes, which have their own budget.

On an idle machine, alternating `7492a19` with `609295e` three times, 60 rounds took 155 to 265 ms before and 24 to 48 ms after.
