# The time of `mvn verify`

## Problem

The suite must pass in 10 minutes on two cores, and took 9. It is bound by CPU time, and most of its JVMs live for a few
minutes or less, so the optimizing compiler was the first suspect.

All figures are single runs on JDK 17, pinned to two cores that other work also used. The suite grew between the rows.

## Options

| Core module's tests | CPU time |
|---|---|
| G1 | 187 s |
| Serial collector | 177 s |
| Serial collector, and only the C1 compiler | 104 s |

**Wrong guess:** that at least the core's seeded simulations run long enough to repay C2.

| Whole build | Wall time | CPU time |
|---|---|---|
| Before, with a load average near 100 | 12:36 | 20:23 |
| C1 for Maven and the tests, and the serial collector for the tests, at a similar load | 9:53 | 12:54 |
| And two modules at once, and three forks for the server, with a load average near 40 | 6:50 | 9:43 |

In the last run, other work took about a quarter of the two cores, and they were idle for 2% of the time. Its lower CPU time
probably comes from the quieter machine. In two simultaneous runs up to the server module, building two modules at once by itself took
5:50 against 6:27.

A class archive cut a node process's start from 7.0 to 4.7 s of CPU time. It would save about 30 s of wall time over some 25
starts, but needs a class path of jars, which the tests do not have. It was not built.

## The manual's checks

The README's order runs in two demos, at once and after 60 s. One demo with a cancel in between would not be the README's situation. Each demo is ended by SIGTERM after the
order, since the archive's own demo covers the normal end. With the tutorial, these checks took 4:20 on two busy cores. From eight cores, CI runs them beside the tests.

The README's order had a fixed deadline in 2027. That was right, because the demo's clock is fixed too, but it looked stale. `--deadline 07:00` needs no date.

## Cost

The tests' own JVMs no longer run C2's code, which reorders more and so exposes some races that C1 does not.
`mvn verify -DargLine=-Xmx2g` restores it, and is also right for long seed sweeps.
