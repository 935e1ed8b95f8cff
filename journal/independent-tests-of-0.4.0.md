# Independent tests of 0.4.0

**The question for one 32-core machine.** The design for the peak was only read, and the history check needs six cores. Do promises hold under full load with faults,
and beside uploads, invoices, moves and named quotes? Do the reproductions that need several cores of their own still pass? Eight shared cores cannot carry that load.
