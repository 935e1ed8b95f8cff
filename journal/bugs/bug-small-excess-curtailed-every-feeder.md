# An excess of 1 kW curtailed a whole charger on every feeder

- **Found by:** An independent test of recorded histories.
- **Symptom:** Ten feeders each had an on/off charger of 7 kW. A derating of their substation from 70 to 69 kW curtailed all ten, and nine had to buy again at the present price.
- **Cause:** The parent divided the excess in proportion, and each share of 100 W took a whole fill.
- **Fix:** A summary's header has the subtree's largest minimum power. The parent rounds each cut down to a multiple of it, and passes the rest to the next child, starting at a child that differs by slot.
  Equal chargers then lose less than one fill too much in all. With unequal ones, each child that is cut can still lose one fill too much, but all except those that take the last rest have a share of at least that size.
- **Not built:** Letting each feeder stop before a whole fill, and report that fill's power. It would be exact, but adds an exchange to nearly every derating, since vehicles have a minimum power by default.
- **Test:** `CurtailmentExtentTest.excessOfAParentCurtailsOnlyAsManyFixedPowersAsItNeeds`, which fails without the fix.
- **Cost:** One header field in format 5. Within one level, the feeders' shares of a small cut are less even.
