# A repeat was judged by the present state, or forgotten

- **Found by** an independent test of the clients, a check of recorded histories, and a review of the promises.
- **Showed:**
  - A repeated bulk enrolment got another count, or 400 after a derating. A repeated forecast got 409 after a later issue.
  - A repeat executed again once 16 large changes had evicted its key.
  - An aggregator that repeated an enrolment made six of an operator's six device changes fail. An empty device list conflicted with every device.
  - A late change executed after a later one of equal value.
- **Cause:** the key was looked up after the dry run, the answer was computed again, and one budget by size held everyone's keys and versions.
- **Fix:** the dry run and the executor look the key up first, and answer from the stored result. [key-retention](../key-retention.md) has the retention and the budgets.
  A second token's `switch --to` for the same parent no longer makes that token the owner of the switch.
- **Tests:** `RepeatedChangeTest` and `DelayedCommandTest.advisedRepeatOfALostCommandDoesNotFollowALaterOne` failed without the fix. `ChangeLogTest` covers the retention. The switch's owner has no test.
- **Cost:** engine format 5, about 130 bytes for each retained key, and one more read in `gridmarket limit`.
