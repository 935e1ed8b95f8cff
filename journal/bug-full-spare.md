# Replacement selects a spare with a full disk (open)

- **Found by** an independent test of the operator's tools, in one run with no control.
- **Symptom.** On five nodes, drain a node whose disk is full, and kill another. The drained node is the replacement and cannot join, while a healthy
  spare stays idle. The cell keeps two copies.
- **Cause, by reading.** `MembershipChanges.replaceNode` takes the first serving spare, and a reachable node is never replaced.
