# Sites

## Problem

A cell was three consecutive hosts, and a spare was chosen by host alone. A list of hosts sorted by data centre put a whole cell in one,
and a replacement could put two replicas in one. Status showed neither.

## Decisions

| Question | Choice | Rejected, without building it |
|---|---|---|
| Which hosts form a cell? | One from each of the three largest remaining sites. That succeeds whenever any choice does, and leaves the spares spread | Refusing a list whose consecutive hosts share a site. Hosts are usually listed by site |
| A site is lost, and only the other two have spares | Replace anyway. The cell then survives a further machine, and the loss of the site that has one replica | Waiting for a third site. Two replicas survive nothing |
| The site returns | The cell's leaders move one of the two replicas back, once per replacement delay at most | An operator's command. The cluster would stay exposed for as long as nobody read its status |
| A drain has no spare in a third site | Refused | Allowing it. The drained node is then the only spare of its site, so it would get the replicas back |
| Must spares span three sites? | Status shows how many of each site's nodes the other sites' spares could replace | Failing the status. The smallest production cluster has one spare |

A node's site is a field of its membership, so a recovery restores it with the other changes of nodes.

## A stall that sites exposed

The spares were asked for their status one at a time, and each unreachable one cost a timeout. With sites, those of the lost site are
preferred, so they came first. All are now asked at once. The commit also no longer waits for dead nodes to learn of it.
This came from reading the code, and was not timed.

## Measured

One run of nine local processes on a busy 32-core machine: two cells and a spare in each site, 20,000 devices, no load and no added delay.
After SIGKILL of one site's three nodes, every shard had three replicas again in 35 s, of which 30 s are the replacement delay.
The cells were in three sites again 15 s after `cluster start` had returned with the restarted nodes. The audit passed.

## On separate machines, at the peak

The question: processes on one machine share a page cache, so killing them loses no unsynced write, and their peers get a reset at once. With the relay, standbys and shorter rounds,
does a cell at its peak survive a site that falls silent 10 ms away, and then a real loss of power on every machine, with every acknowledged command?
The smallest cluster that answers it is one cell and a spare in each site: six one-core machines, and one load host.

One run at `65e27336`: a million devices, 100 clients, 10,000 commands/s for 480 s, seed 9101. The median second had a p99 of 243 ms before any fault.

| Event | Result |
|---|---|
| A site falls silent, and loses power 5 s later | No command waited over 1.5 s. Every shard had three replicas after about 125 s, against a target of 90. The spare got them one after another, and commands waited up to 5.9 s meanwhile |
| All machines lose power, and all six restart | No decision for 43 s. Some commands waited 158 s, and latency was not normal 235 s later. The cluster moved replicas back to the returned site while it still had backlogs |
| Safety | All commands were decided, `bench` found no violation, and `audit` passed on a backup with 6.2 million decisions |

**Only this run showed** that `cluster status` failed when the first node of `cluster.json` was silent. A killed process refuses a connection at once, so the next node was tried.

The logs of that run showed three causes, which were fixed afterwards. **The machines have not run the fixes.**

| Cause | Change |
|---|---|
| A snapshot came one chunk of 480 KiB for each round trip, through two busy event loops. A copy took 13 to 50 s, against 2 s on loopback | Up to eight chunks are in flight. The window halves when a chunk takes 100 ms, because heartbeats share the connection |
| The move for the sake of sites began while no shard had a leader | It waits until no replica on the cell's nodes reports a wait |
| A node's [backoff](slow-leader.md#a-transfer-must-help) never ended, so another led two shards for minutes | Followers on spare CPU no longer extend it |
