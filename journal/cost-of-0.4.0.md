# What the fixes of 0.4.0 cost

Release 0.3.0 (`df5d15db`) and the fixed build ran alternately, three times each, on a 32-core AMD EPYC machine that ran nothing else. Three nodes had one pinned core each.

## With a herd, a storm and measurements

```sh
gridmarket bench --tls --devices 1000000 --clients 100 --generator-cores 12 --timeout-seconds 90 --rate 10000 --warm-up-seconds 15 --duration-seconds 40 \
  --herd-start-seconds 10 --herd-seconds 10 --storm-start-seconds 25 --measurements --set-up-seconds 48 --seed 5101 --data-directory data
gridmarket audit --data-directory data
```

`d5b8d22b` has the first fixes of access, curtailment, missing data, the tree and storage, and none of releases or waits. All six runs had no violation, made all 232 deratings effective, and passed the audit.

| | 0.3.0 | `d5b8d22b` |
|---|---|---|
| Server CPU per command, µs | 83.1; 74.2; 79.7 | 80.5; 75.5; 72.1 |
| Energy served, % | 41.45; 41.44; 41.50 | 41.43; 41.41; 41.36 |
| Oldest executed quote, ms | 703; 493; 609 | 482; 412; 378 |
| Time for which the host withheld CPU, s | 96; 0; 165 | 3; 0; 33 |

The host disturbed two runs of 0.3.0, so only the second pair compares: 1.02 times the CPU.
