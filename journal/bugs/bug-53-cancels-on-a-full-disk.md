# Cancels timed out on a nearly full disk

- **Found by** an independent test of recovery.
- **Showed:** up to 100 of 100 cancels timed out while the client also sent new orders.
- **Cause:** the shard admits only batches of cancels, and clients and gateways mixed cancels with orders on every attempt.
- **Fix:** after a refusal, they send first, and on the direct path in a batch of their own, the cancels that follow no other command of their device.
- **Test:** `FullDiskCancelTest`, which failed without the fix.
- **Cost:** in any overload, cancels overtake other devices' orders, and a gateway tries them once more before it refuses them.
