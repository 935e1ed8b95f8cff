# An overload starved the compiler that would have ended it

- **Found by** an independent test of overloads. A flight recording was started on all three nodes at the peak, and a supply point's outage followed.
- **Symptom.** 190 s later the cell still decided only 3,000 to 4,000 of 10,000 commands/s.
- **Cause.** The nodes had to compile their code again, which takes the optimizing compiler about 35 s of a core. Slow code saturated the core, so at nice 11 the compiler got 7% of it.
  A restarted cell is in the same state if its first minute, at nice 0, is not enough.
- **Fix.** A ready node lowers the compiler to the apply threads' nice 5. Existing bundles must change `gridmarket.optimizingCompilerNice` in `jvm.options`.
- **Test.** None in the suite. The table has one run each of that scenario, on a shared machine.

| The compiler's nice value | Its share of a core, % | Over 10,000 decisions/s after, s | Normal after, s |
|---|---|---|---|
| 11 | 7 to 9 | Not in 170 | |
| **5** | 15 to 25 | 130 | Not in the 150 observed; the backlog fell by 20,000 a second |
| 0 | 27 to 47 | 60 | 115 |

**Open:** even so, this takes minutes. The event loop uses 40% of each core meanwhile, while clients repeat refused commands.
