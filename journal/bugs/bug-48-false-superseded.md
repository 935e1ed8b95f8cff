# A change was refused as superseded, with no later change

- **Found by** independent tests of recovery and of clients' histories.
- **Symptom.** After a pause and a restart on a simulated clock, a revocation got 409 for 45 s. After SIGSTOP, margins and forecasts got 409.
  After all wall clocks were set back and the nodes restarted, deratings got 409 and `/v1/clock` went back.
- **Cause.** A simulated clock restarts at the last stamp, so recorded start times lay in its future. And a call that is read after a stall
  is dated to the stall's start, although it may have been sent after the other change.
- **Fix.** A UTC clock never reads less than its own logs' stamps. A ticket states the time of its issue. An earlier ticket's start counts
  as at most that, and not at all if it is over a second beyond it. On a simulated clock no ticket is dated before a change that preceded
  the node's start. Adding the recorded starts' lead to new tickets was tried first, and still refused any call that took over 100 ms.
  A stalled node cannot know the order, so it still refuses, but with 503 (`ABORTED` in gRPC)
  and a message that the change did not execute. Executing it could reverse a derating.
- **Tests.** `ChangeOrderTest.changeAfterARestartIsNotSupersededByOneDuringThePause` and
  `StoppedNodeTest.laterChangeThatWaitedInAStoppedNodeIsNotReportedAsSuperseded`. Also
  `changeIsNotSupersededByAnEarlierOneFromAFastClock` and `MarketClockTest.utcClockDoesNotRestartBeforeItsOwnLogs`. All fail without the fix.
- **Cost.** A client that repeats every 503 without reading the value now also repeats a call that really was overtaken during a stall.
