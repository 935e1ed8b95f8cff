# `drain` kept waiting after it had been reversed

- **Found by:** An independent test of the operator's tools.
- **Symptom:** The spare died during a drain. The command waited for over 90 s after the spare's return, and the node kept its replicas.
- **Cause:** Automatic replacement gives the replicas back to the retiring node, which the command did not notice.
- **Fix:** The command exits with 1 and gives that reason.
- **Test:** `DrainProgressTest`, which fails without the check.
