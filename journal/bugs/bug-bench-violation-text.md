# `bench` lost the text of a violation

- **Found by:** A benchmark run that counted one violation and kept no description.
- **Cause:** Descriptions were printed only with the final report, which a run that fails or is stopped never writes.
- **Fix:** Each kept description is also printed when it occurs.
- **Test:** `BenchViolationTest`, which fails without the fix.
