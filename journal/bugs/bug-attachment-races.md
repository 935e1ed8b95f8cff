# A parent took a child that it should have refused

- **Found by** an independent test of the network's changes, as two bugs.
- **Showed:** concurrent calls both retired a substation and added an active feeder below it. A repeat of an `add-market` during the feeder's switch attached it to its old parent again, or got 400.
- **Cause:** only the call checked the parent, before its steps. The state machine attached any child.
- **Fix:** a retired parent refuses an active child. The call then retires its new market, attaches it, and fails. Left unattached, that market's retirement would stay pending for ever.
  A parent ignores the attachment of a child that has left it, and the destination of a switch cannot retire in any phase.
- **Tests:** `TreeStructureTest`, `SwitchApiTest.repeatedAdditionOfASwitchingFeederHasNoEffect`.
