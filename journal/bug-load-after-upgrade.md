# `cluster load` skips edits of what 0.1.0 loaded (open)

- **Found by:** An independent test of the fix of bug 8.
- **Symptom:** After an upgrade, edited prices with an unchanged `published_at` are skipped with a warning, and the command exits with 0. So is
  base load that 0.1.0 republished for a single market, with exit code 1. 55f484b applied both.
- **Cause:** A change record of 0.1.0 does not show whether a load or an operator wrote it. Ignoring such records would let a load undo an operator's change.
- **Remedy:** A later `published_at`, or `gridmarket base-load`.
- **Test:** `loneSubjectThatAnEarlierReleaseLoadedSupersedesNoRow`, an expected failure.
