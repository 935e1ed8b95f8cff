# Relief was sold for bids that a substation could not carry

- **Found by** `ReliefFundingPropertiesTest`, in 6 of seeds 1 to 1,500.
- **Symptom.** A seller filled, its buyers filled only in part, and the rent account paid the rest of the premium.
- **Cause.** In a search for matching powers, the bids of a subtree can sum to more than its capacity. `ReliefRouter` applied that capacity
  to `BID`, and not to `LOCK_BID`.
- **Fix.** It applies to both.
- **Test.** `ReliefTest.matchingBidsMustFitTheirSubstationTogether`, which fails without the fix. `ReliefFundingPropertiesTest` fails two of its default seeds without the fix, and none of the 1,500 with it.
- **Also seen** once on a cluster, by an independent test whose `audit` found a purchase 1,169 W short. A replay of its logs on a build before the fix shows this cause:
  a derated substation with 3,500 W of capacity and 1,669 W of exposure locked 3,000 W.
