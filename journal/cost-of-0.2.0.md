# What the fixes of 0.2.0 cost on the order path

`bench --nodes 3 --cores-per-node 1 --devices 100000 --rate 4000 --warm-up-seconds 10 --duration-seconds 10 --seed 1`, three alternating runs
each on an idle 32-core AMD EPYC machine. No run had a violation.

| | 55f484b | 0.2.0 |
|---|---|---|
| Median latency | 23 to 29 ms | 39 to 40 ms |
| p99 latency | 44 to 64 ms | 75 to 83 ms |
| Server CPU per command | 328 to 363 µs | 327 to 357 µs |

The rise in latency was not traced to one fix. Higher rates were not measured, so the figures of `docs/performance.md` are those of the earlier rules.

With `tools/evaluate_allocation.py` and seed 7101, on a development build, the energy served was within 0.1 point of 55f484b. In the city's fortnight the worst
1% of homes, which is one to three homes, fell from 90.9% to 86.6% for gold and from 69.2% to 65.2% for bronze.
