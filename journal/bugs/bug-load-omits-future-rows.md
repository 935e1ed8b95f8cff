# `cluster load` reported rows as published that were not due

- **Found by** an independent test of the operator's tools.
- **Showed:** after the advice to give a row a later time, a time 30 s ahead gave "Published", and the price never changed.
- **Cause:** rows after the market time were omitted without a count.
- **Fix:** the reply counts them and says how to send them. The exit code stays 0, since generated scenarios always have such rows.
- **Test:** `FleetRerunTest.loadNamesThePublicationsThatAreNotDue`, which failed without the fix.
