# HTTP settlement had all-zero rows

- **Found by** an independent check of recorded histories.
- **Symptom.** The export had rows that `replay` omits.
- **Cause.** The postings of several shards can cancel out. Only `SettlementWriter` dropped such sums.
- **Fix.** The HTTP export drops them too.
- **Test.** `HttpApiTest.settlementOmitsARowWhosePostingsCancelOut` trades relief between two shards, and fails without the fix.
- **Cost.** None.
