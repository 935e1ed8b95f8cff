# Two stall cases failed on a saturated machine

A depot with sells and a flat tree of 9,000 feeders failed at `96609177` after they had passed at `ac426a1b`. Both builds then ran in turn on the same
five cores of a busy virtual machine. These are all runs. The limits are 1,250 ms for a quote, and in the depot's case 1,000 ms for a command.

| Case | Build | Slowest command, ms | Oldest quote, ms | Cores in user mode, and taken by the host |
|---|---|---|---|---|
| Depot | `96609177` | 45 | 280 | Not measured |
| | `ac426a1b` | **1,319** | **1,573** | Not measured |
| | `96609177` | 147 | 369 | 1.8, 1.5 |
| | `ac426a1b` | 53 | 289 | 2.3, 0.3 |
| Flat tree | `96609177` | 1,279 | **1,707** | Not measured |
| | `ac426a1b` | 447 | 655 | 2.2, 1.2 |
| | `96609177` | 295 | 565 | 2.5, 0.5 |
| | `ac426a1b` | 827 | 1,065 | 2.0, 0.2 |
| | `ac426a1b` | 935 | 1,008 | 2.7, 0.1 |
| | `96609177` | 951 | 1,149 | 2.8, 0.1 |

Each build failed once, while the machine's load average was rising steeply, so the runs show no regression. The flat tree's failure came in the first 5 s after
its warm-up. The later build used 2.6 cores on average there and the earlier one 2.3, a difference that is smaller than the earlier build's own spread.

One run of the flat tree on 0.3.0, on four cores at a load average of 85, failed in the same place. Quotes reached 2,438 ms in the first 5 s after the warm-up, and at most 964 ms in the other 35 s.
The warm-up follows a million placements at saturation, and its own quotes were 1.6 to 2.0 s old. We infer that the measurement begins before the cell has caught up. That was not profiled.
