# A change was refused as superseded, with no later change

- **Found by** independent tests of recovery and of clients' histories.
- **Symptom.** After a pause and a restart on a simulated clock, a revocation got 409 for 45 s. After SIGSTOP, margins and forecasts got 409.
- **Cause.** A simulated clock restarts at the last stamp, so recorded start times lay in its future. And a call that is read after a stall
  is dated to the stall's start, although it may have been sent after the other change.
- **Fix.** The control service dates a ticket from the later of its clock and the recorded starts, and on a simulated clock never before
  a change that preceded the node's start. A stalled node cannot know the order, so it still refuses, but with 503 (`ABORTED` in gRPC)
  and a message that the change did not execute. Executing it could reverse a derating.
- **Tests.** `ChangeOrderTest.changeAfterARestartIsNotSupersededByOneDuringThePause` and
  `StoppedNodeTest.laterChangeThatWaitedInAStoppedNodeIsNotReportedAsSuperseded`. Both fail without the fix.
- **Cost.** A client that repeats every 503 without reading the value now also repeats a call that really was overtaken during a stall.
