# Two `cluster add-nodes` at once deleted a member's bundle

- **Found by:** An independent test of maintenance.
- **Symptom:** Both commands chose `node-4`, and the refused one deleted the other's bundle. The member could be neither started nor removed.
- **Cause:** Nothing excluded a second command between the read of the membership and the write of the bundles.
- **Fix:** `add-nodes` and `remove-node` lock `membership.lock` in the cluster's directory. A second command is refused and changes nothing.
- **Test:** `NodeAdditionTest.membershipStaysWhileAnotherCommandChangesIt`.
- **Limit:** `add-nodes` from an outdated copy of the directory still leaves that copy listing members whose bundles it lacks.
