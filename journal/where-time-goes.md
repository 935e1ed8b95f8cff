# Where the time goes at full size

## The question for separate machines

Twelve pinned nodes on one 32-core machine cleared the peak with a p99 of about 90 ms, and a herd with 17.7 s. Those nodes have equal cores, loopback for a network,
and one disk, so they differed by under 4 points of CPU and showed no tail. Do twelve one-core machines clear the same load over a real network, and do the slowest set the time?
Twelve servers are the target's least size, and three load hosts of eight cores are the fewest that can send the herd.
