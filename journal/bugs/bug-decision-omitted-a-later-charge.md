# A cancel's decision omitted a later charge

- **Found by** a review of the manual's narrowed promises.
- **Symptom.** An order that had committed to relief was cancelled with nothing pending, and charged a premium seconds later.
- **Cause.** No field of an event could state a charge whose outcome is open.
- **Fix.** A commitment records the most that its withdrawal can cost: the premium, and the loss down to the worst tranche. The decision states it as `max_later_charge`, and the charge stops there.
  For a seller that is the premium on the rest of the round, which `COMMIT_ASK` now carries.
- **Rejected.** Counting the commitment as a pending release, which clients treat as firm power. Charging the maximum at once and returning it, which has no valid interval once the slot has ended.
- **Test.** `InterruptedReliefTest.cancelCostsNoMoreThanItsDecisionStates`. `OrderChecker` compares every such charge with the decision.
- **Cost.** One optional field. If a publication raises the loss while the round is open, the rent account pays the excess, as in mixed seed 8,500,369. `RENT` excuses that case.
