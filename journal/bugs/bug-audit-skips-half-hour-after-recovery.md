# `audit` checked no limits from a recovery until the next half hour

- **Found by** a review of the project's own checks.
- **Showed:** an overload that a recovery left in the running half hour passed, as did one of a later slot that was curtailed within that time.
- **Cause:** the audit guessed that a recovery takes 60 s, and dropped every change that began before the following half hour.
- **Fix:** it keeps each change that ends after the recovery, and checks from the second in which no market reconciles and none awaits its reinstatement. The old time remains the latest start, for a recovery that never ends.
- **Test:** `FlowMergerTest.findsAnOverloadSoonAfterARecoveryButNotDuringIt` failed without the fix.
- **Limit:** the merit-order cost needs whole slots, and a restored log starts at a snapshot, so those checks still start at a half hour.
