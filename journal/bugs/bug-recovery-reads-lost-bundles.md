# A recovery needed the bundles of the lost nodes

- **Found by** a tester of [the count of cells](bug-survivor-predates-cell.md).
- **Showed:** with a directory below `nodes/` that had no `node.json`, `issue-epoch` and `force-recovery` exited with 2, even with `--cells`. A lost node's emptied bundle or a `lost+found` was enough.
- **Cause:** the count read every directory as a bundle, and the search for the cluster's directory read the bundle of every member.
- **Fix:** both use the bundles that can be read.
- **Test:** `RecoveryCommandsTest.recoveryNeedsNoBundleOfALostNode` failed without the fix.
