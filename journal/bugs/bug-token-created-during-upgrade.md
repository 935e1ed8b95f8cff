# A token gained rights after a failed upgrade

- **Found by** an independent test of the operator's tools.
- **Symptom.** A token with `--permission billing` or an expiry, created while an upgrade waited, was a full operator once 0.2.0 ran again.
- **Cause.** `UpgradeGate` listed the changes to refuse, and tokens were not on the list. The earlier release ignores fields that it does not know.
- **Fix.** The gate lists the changes to allow, so a future field is refused too. Stored tokens can be revoked and confirmed, and none is created.
- **Test.** `PendingUpgradeTest` failed before.
- **A second bug.** The refusal is retryable, and the client's last attempt timed out after 5 ms, so `token create` printed only "deadline exceeded". A timeout now keeps the earlier reason; `RefusalReasonTest` failed before.
- **Cost.** `token create` is unavailable until the upgrade completes.
- **Later:** the reproduction was inconclusive. Its first creation was retried for 20 s, so the second token had expired, and its refusal named only that. The upgrade is now checked first; the same test failed without that.
