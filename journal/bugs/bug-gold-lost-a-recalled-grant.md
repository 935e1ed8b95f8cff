# Lower levels booked freed headroom before gold

- **Found by:** The mixed simulation, seeds 2,210,281, 6,001,427, 2,609,954 and 8,012,603.
- **Symptom:** After a cancel, silver and bronze filled, and gold stayed short or below its minimum power.
- **Causes:** A substation divided the headroom between gold and silver, while its parent recalled silver's part for another subtree. Silver had booked that by then, so the substation returned gold's.
  Separately, the deadband of 200 W withheld a rise that would have met a small claim.
- **Fix:** A parent serves gold's claims from allowance that has been recalled, and returns the rest, unless its own parent curtails or has denied its claim.
  The deadband passes a rise that completes gold's claim.
- **Wrong guess:** That an ancestor meets every claim unless it keeps the row for gold. It also passes over one that a capacity has cut below its step. A substation then kept 56 W for ever, and a derating stayed pending:
  3 of about 23,000 seeds. The signal now says whether the child's claim was denied, and a parent keeps no more than its children's targets.
- **Rejected on paper:** Keeping the allowance until the parent has acknowledged the latest summary. Under load a summary is never the latest, so the allowance would idle.
- **Tests:** `ConcurrentDivisionTest`, and `goldKeepsItsClaimWhileAnAncestorRecalls`, `deniedClaimKeepsNoRecalledAllowance` and `smallGoldClaimPrecedesSilver` in `MixedSimulationTest`.
