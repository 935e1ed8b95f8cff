# An id such as `1.1` selected the decimal mark

- **Found by** an independent test of the operator's tools.
- **Showed:** a limit of `7,500`, meant as 7.5 kW, was read as 7,500 kW.
- **Cause:** every field of the file was evidence for the mark.
- **Fix:** only the value's own column and columns with a unit are. Otherwise the value is reported as ambiguous.
- **Test:** `CsvTableTest.onlyColumnsWithAUnitResolveAnotherColumnsNumber`, which fails without the fix.
