# A node with its original bundle does not rejoin (open)

- **Found by** an independent test of the operator's tools, in one run with no control.
- **Symptom.** Add node-4 and node-5, drain and remove node-2 and node-3, and start node-1 with the data that `cluster init` wrote. After 90 s it
  still waits for the removed nodes. It accepts a revoked operator token, and refuses the current one.
- **Cause, by reading.** `ControlCache` uses `membership.txtpb` only if there is no stored control state, but `DataDirectory.formatReplicas` stores one.
