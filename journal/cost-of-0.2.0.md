# What the fixes of 0.2.0 cost

`bench --nodes 3 --cores-per-node 1 --devices 100000 --rate 15000 --warm-up-seconds 20 --duration-seconds 10 --seed 1`, three alternating runs
each on an idle 32-core AMD EPYC machine. No run had a violation.

| | 55f484b | 0.2.0 |
|---|---|---|
| Median latency | 32 to 43 ms | 46 to 48 ms |
| p99 latency | 65 to 75 ms | 90 to 93 ms |
| Server CPU per command | 89 to 97 µs | 123 to 160 µs |
| Energy served | 50.3 to 50.4% | 50.3 to 50.4% |

The rise was not traced to one fix. Higher rates were not measured, so the figures of `docs/performance.md` are those of the earlier rules.
`simulate` of the four-day hot spot reached 90% in 384 s instead of 183 s, once each on busy cores. Most stack samples were in a parent's signals to its feeders.

`tools/evaluate_allocation.py` ran ten cases with seed 7101 on commit `9005fb4f`, and found no violation. The share of the optimum was within
0.1 point of the ranges in [the manual](../docs/performance.md#allocation-quality). In the city's fortnight the worst 1% of homes got 89.7, 62.6 and 67.4% for gold, silver and bronze.

The table above is of commit `409ca6ed` or shortly before. The same benchmark then compared `409ca6ed` with `5c17b62b`: CPU per command was 131 to 142 µs
against 138 to 159 µs, and p99 latency 92 to 98 ms against 92 to 95 ms. The ranges overlap. So do those of `ac426a1b` and `c87c33e8`: 141 to 174 µs
against 153 to 171 µs, and 94 to 101 ms against 90 to 112 ms.
From `96609177` to `4cc6e804`, CPU per command rose from 140 to 147 µs to 149 to 164 µs. The p99 latency was 90 to 100 ms against 89 to 93 ms.
