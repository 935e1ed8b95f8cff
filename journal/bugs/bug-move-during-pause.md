# An automatic move started in a paused cluster

- **Found by** an independent test of automatic moves.
- **Showed:** the move could not end, and a backup waited for it.
- **Cause:** the mover did not check for a pause.
- **Fix:** a paused leader starts no move.
- **Test:** the paused case of `DeadlockMoverTest`, which failed without the fix.
- **A move that was already running, or that an operator started,** blocked the backup in the same way. `cluster pause` now waits for running moves. If its
  final status shows one, it resumes and starts again, up to five times. A paused node answers `StartMove` with `UNAVAILABLE`.
  `cluster stop` and the fault check still pause during a move, which continues after the restart or the resume.
- **Tests:** the two pause tests of `MoveInterferenceTest`, which failed without the second check and the refusal.
- **Cost:** a pause can wait for a whole `rebalance`, and fails after five minutes of that.
- **Unchanged:** markets also move when one shard cannot release their fills either, which costs a move and changes no trade. A summary does not
  hold the minimum powers that decide it.
