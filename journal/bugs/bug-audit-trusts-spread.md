# `audit` trusted the engine's value of a curtailment and of relief's spread

- **Found by** `MoneyPropertiesTest`, seed 1,482, and a [second reading](../review-of-later-checks.md) of the checks.
- **Symptom.** After curtailments just after a new feeder, `audit` found the devices 5p short. It also accepted any deficit that came with a posting without energy.
- **Cause.** The audit was wrong in that seed: each device got back what it had paid, and the supplier had its cost. Two feeders each valued a cut in the dear tranche,
  and the audit counted those values as payments. It also added back the engine's spread postings without a bound.
- **Fix.** The audit prices curtailments itself, from the events and the publications. The posted value counts only between that and what later trades in the slot can
  have gained, and only with a `curtailed` event. Relief's negative spread counts up to its event's energy times the range of the published prices.
- **Test.** `MoneyPropertiesTest.auditAcceptsCurtailmentsJustAfterANewFeeder` and `RentAccountsTest.auditAcceptsCurtailmentsThatCrossAnEdgeTogetherOnRescaledSlices`
  fail without the fix. `SupplyAuditTest` plants nine wrong postings that pass without the bounds.
  Over 498 fault simulations with their slots audited as open, the old audit reported three violations and the new one none.
  `auditAcceptsASaleAcrossAnEdgeWhoseBuyerIsCutOff` now audits the slot as open, and accepts no violation.
- **Cost.** The audit does not know the order of a minute's trades. Near an edge it takes the order in which the curtailments were worth least.
  It keeps each relief posting with a negative spread.
