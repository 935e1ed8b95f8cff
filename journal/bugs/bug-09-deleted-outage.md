# A change of one limit deleted a planned outage

- **Found by** an independent test of the dashboard.
- **Symptom.** Removing one of two begun limits with the same end removed both, and 36 kW was sold under 0 kW. So did a double-click
  on Remove, and a higher limit with the default period.
- **Cause.** A limit was identified by its remaining period, which limits with different starts share once they have begun. The
  dialog reused a row's button for the row that moved up, and raised a limit without asking.
- **Fix.** The schedule stores the requested start. A call supersedes at most one limit: that with its start, or else one that was
  not planned ahead, so a client that posts its present limit repeatedly behaves as before. A removal that selects nothing, beside
  a limit with the same remaining period, is refused. The dialog ignores a second click, never reuses a Remove button, and asks
  before it raises a limit. `audit` follows the new rule.
- **Corrected on review.** `replace` can cut two limits to one period, and a repeated removal then took both. Such a removal is refused;
  merging the two would have dropped the higher one. `audit` took the remainder of an unplanned limit for a planned one, and failed a correct run.
- **Tests.** `InstantLimitsTest`, `OverlappingLimitsTest`, `LimitScheduleTest` and `LimitDialogTest`. Each fails without the fix.
- **Cost.** Eight bytes per stored limit. Raising or removing a planned limit that has begun needs its start, or `replace`. Older
  snapshots lack the requested start, so a limit that began before the upgrade counts as planned if it starts on a whole
  second. It first counted as unplanned, and an independent test of the upgrade deleted an outage that way.
- **After an upgrade from 1a2d0ab.** That release stores a running limit from time 0, which matched every call without a start. An independent test of upgrades
  lifted a 5 kW outage that way, and sold 25.5 kW. Such a limit now counts as planned if it has an end, and is listed from the second of the pause
  (`LimitScheduleTest.begunLimitOfVersion1IsPlannedIfItHasAnEnd`, which failed before). An open-ended one stays unplanned, so that `normal` still removes a derating.
  `begunPlannedLimitOfVersion1WithoutAnEndSurvivesACallWithoutAStart` is the expected failure.
- **Open.** A removal whose period matches no limit gets 200 and changes nothing. It shows when that upgrade has split a derating around an outage, and `replace`
  removes both. A refusal would change the rules for repeated removals, and was not tried (`removalThatMatchesNoLimitIsRefused`).
