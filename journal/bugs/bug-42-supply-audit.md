# `audit` failed a correct run and passed wrong ones

- **Found by** independent tests of the limits and of money.
- **Symptom.** A sale in a half hour without a forecast failed the supply cost check. Runs with bugs 17, 18, 22 and 26 passed it.
- **Cause.** The audit took a missing forecast as zero, skipped every slot whose supply, base load or feeders had changed, and never compared
  the homes' payments with the cost. It also dropped the rent that a shard reports for ancestors on other shards.
- **Fix.** It prices each trade on the logged publications and forecasts of its time, or between both sides of a change in transit. A new check
  requires the devices to pay that cost in every slot. Transit is measured in ticks and cut-offs, so it holds at any clock speed.
- **Test.** `SupplyAuditTest`. Its two tests that expected a changed slot to be skipped are replaced by tests of that slot's bounds. With the new
  audit on the released engine, the scripts of all four bugs report a failed audit, and the forecast gap passes.
- **Cost.** The audit keeps one total for each slot and minute with trades, and lists the markets every eighth tick.
- **Limits.** The supplier's check still allows 1% over a tree, and supply spread in a slot can hide a smaller deficit there.
