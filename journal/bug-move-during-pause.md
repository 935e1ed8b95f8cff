# An automatic move started in a paused cluster

- **Found by** an independent test of [automatic moves](../docs/rebalancing.md#automatic-moves).
- **Showed:** the move could not end, and a backup waited for it.
- **Cause:** the mover did not check for a pause.
- **Fix:** a paused leader starts no move.
- **Test:** the paused case of `DeadlockMoverTest`, which failed without the fix.
- **Limit:** a move that is already running at the pause ends only after `cluster resume` or a restart. The same test found that markets also move
  when one shard cannot release their fills either, which costs a move and changes no trade.
