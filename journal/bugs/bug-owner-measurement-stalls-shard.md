# From 80% of the memory limit, a full-size cell almost stopped

- **Found by** the tester of the peak, with a million devices, 100 prefix tokens and no fault. Five-minute slots reach that state with one order for each device.
- **Symptom.** The cell decided 1,000 to 3,000 of 10,000 commands/s. Entries without a command took 1 to 3 s, quotes were up to 13 s old, and leaders moved.
  With 30-minute slots, and further orders until `memory_full`, quotes were 7 s old.
- **Cause.** To find [the owners that hold the memory](bug-one-owner-fills-memory.md), each replica read all of its 333,000 devices once a second, under the shard's lock.
  Three such passes on one core took over a second, and the interval counted from a pass's start, so nearly every entry ran one. Looking up prefixes had doubled their cost.
  `OwnerMemory` was in 17 of 24 and in 37 of 45 samples of threads that applied an entry.
- **Fix.** A pass advances by a few feeders after each entry: 25 devices for each millisecond since the last entry, up to one tick, and two for each command. The last complete pass applies meanwhile.
  A lookup starts at the length of the longest prefix.
- **Not chosen.** A sample of the devices would refuse owners at random when little is free.
- **Test.** `OwnerMemoryTest` counts the devices that each entry reads. Both of its tests failed without the budget.
- **Rerun.** `OwnerMemory` was in at most 1 of 23 and in 2 of 14 samples. While it refused orders as `memory_full`, the cell decided 52,000 commands/s instead of 11,000 to 20,000.
  These are single runs, and the second was about 1.6 times as fast below 80% too. With five-minute slots the cell decided 5,000 to 9,000 commands/s with quotes of about 2 s, which is still short of the peak.
- **Cost.** A pass over a full shard takes 13 s without commands, and at most 170,000 commands, so an owner that grows is refused that much later.
