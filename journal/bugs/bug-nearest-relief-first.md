# The nearest relief order traded instead of the best

- **Found by:** An independent comparison of random books with an exhaustive search.
- **Symptom:** A buyer paid £550/MWh while a standing offer at £150 on another shard stayed unsold. Likewise, a bronze bid bought before a gold one on another shard.
- **Cause:** A feeder quotes offers only after it has heard that an ancestor binds, and bids only after the offers' announcement. The binding market
  started a round at the first ask that met a bid, and asked only the children whose quotes had arrived.
- **Fix:** Each child confirms the announced rows once its quotes cover its subtree. `ReliefQuoteBarrier` delays a market's rounds, and its own confirmation,
  until all reachable children have done so. It covers all rows together, because a buyer compares the slots of its window. Asking every feeder in
  every round would be simpler, but would make each round's work grow with the tree.
- **Test:** `ReliefPriorityTest`. Its four tests of price and rank fail without the fix.
- **Cost:** A changed announcement takes a response on every link below the binding market, and the next round waits for the slowest. The wait has
  a step's timeout of 3 s. A feeder that is cut off or slower than that misses the round, as otherwise it would stop all relief.
