# `base_load - Sheet1.csv` was ignored

- **Found by** an independent test of the fix of bug 10.
- **Showed:** 7 kW were sold beside 8 kW of base load on a 10 kW feeder.
- **Cause:** only a few variants of a file's name were recognized.
- **Fix:** any table or workbook whose name has that of an absent `base_load.csv`, `events.csv` or `parameters.csv` at the start of a word is an error.
- **Test:** nine more names in `rejectsMisnamedOptionalFile`, which fail without the fix.
