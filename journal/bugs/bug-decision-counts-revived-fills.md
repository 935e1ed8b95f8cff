# A decision on a recovering feeder counted revived fills

- **Found by** a review of the project's own records.
- **Showed:** after a recovery, the decision of an amendment reported energy as filled that the feeder's parent had not reserved, while a read of the same device was refused for that reason.
- **Cause:** only reads checked for such fills.
- **Fix:** a command for an order with such fills stays undecided, with the answer that clients repeat after a move. New orders, and orders without fills, are still decided.
- **Rejected:** omitting the fills from the decision, since [no event follows](../recovery-hold.md) when they become firm.
- **Test:** `RecoveryConfirmationTest.scheduleIsUnavailableUntilTheIntactParentHasReservedIt` failed without the fix.
- **Later:** [cancels do not wait](bug-cancel-waits-for-recovery.md), and [such an amendment is refused](bug-cancel-waits-behind-amendment.md).
