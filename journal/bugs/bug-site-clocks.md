# One site's clocks advanced market time by 12 hours

- **Found by** an independent test of storage and clocks.
- **Symptom.** With the clocks of one site 12 hours ahead and one other node down, market time followed them for good. With those clocks behind, it stopped.
- **Cause.** A node took the median of peers that it chose by their position among all nodes, so two of three samples could come from one site.
  A peer's wrong sample also counted for 5 s, together with that of a clock that went wrong later.
- **Fix.** A node compares only the clocks of its own cell, which is the unit of the assumption that one replica at most is wrong. During a replacement, two nodes of one site share a vote.
  A spare follows one cell. A forward step of over 500 ms needs a second set of samples.
- **Rejected.** One peer from each site of the whole cluster fails with one wrong clock in each of two cells, which the assumptions allow, and does nothing for a cluster without sites.
- **Wrong guess.** Votes by site in every case would have stopped the survivor of a forced recovery whose only peer is the spare of its site. A survivor, and a cell with a majority in one site, count each node.
- **Tests.** `ClockStepTest.clocksThatAreWrongInTurnDoNotAdvanceMarketTime` failed without the fix. `SiteClockTest` fails with the former choice of peers.
- **Cost.** Two wrong clocks in one cell now move its time, where five voters could outvote them. After a suspension of a machine, its market time catches up about 1 s later.
