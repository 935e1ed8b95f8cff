# An order that found the supply sold out expired as `no_headroom`

- **Found by:** A test of the manual.
- **Cause:** The published supply is the root's target, so the root binds like any market.
- **Fix:** A flag in the signal says that supply limits the root, and a wait for that root is recorded one market above it. It still counts as unserved, because scarce supply is rationed by rank too.
- **Test:** `WaitReasonTest.soldOutSupplyIsTheCause`.
