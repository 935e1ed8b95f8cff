# An explanation named the wrong change, or none

Independent tests of the manual and of the dashboard found these:

- A curtailment named the last forecast upload, although that was for other half hours.
- An expiry named no change after a lower rating or a higher margin.
- An expiry named a limit that had been removed before it began, or one that had raised the capacity.
- A live order showed no curtailment, although the derating runbook says that it does.

**Cause.** `CausingChanges` took the last record of a kind, or the lowest limit that had ever overlapped the window. A live order was explained from its feeder's state alone.

**Fix.** `Restriction` derives from the record when each limit, rating and margin lowered the capacity. A curtailment names one that covered its fill, or the upload that raised its half hour.
An expiry names one only if the order must have been short of power in that period: the limit is below its power, or it has less energy than that period alone would give. Otherwise it names none.
A live order's explanation also has `shortfalls` and `changes`.

**Tests.** `CausingChangesTest`, and `DashboardTest.homeShowsWhyALiveAndAnEndedOrderFellShort`.

**Cost.** Explaining a live order reads its device's retained events, as explaining an ended one does.
