# The report applied a limit before the time of its row

- **Found by** an independent test of the operator's tools.
- **Showed:** a row that ended an outage early hid three hours of overload. A late derating invented one.
- **Cause:** the statistics applied each limit from its start.
- **Fix:** they apply it from the later of its start and its execution.
- **Test:** `ReportTest.keepsTheOverloadBeforeAnEventThatEndsAnOutageEarly`, which failed without the fix.
