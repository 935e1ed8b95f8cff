# A partial sale of relief had no buyer

**Found by** seed 109 of `ReliefFundingPropertiesTest`, after a change of amendments had shifted it. The rent account paid a premium of £0.46, with no fault of any home.

**Cause.** A seller had committed 4,000 W. Another home then sold on the same feeder, which left export headroom for 3,050 W. The seller sold that part, which was below the buyer's minimum power.

**Fix.** A feeder that lacks the headroom for all of its committed sale sells nothing in that row. The next round lists what remains.

**Test.** That seed. Of seeds 1 to 1,200, one failed before the fix and none after it.

**Open.** If several feeders sell to one buyer and one of them declines, the others' sales can still fit nobody.
