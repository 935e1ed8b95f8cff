# A formula with a line separator was not escaped

- **Found by** an independent test of the clients.
- **Symptom.** An id that starts with `=` and contains U+2028 reached every CSV file without the apostrophe that stops a spreadsheet from running it.
- **Cause.** `.` in the pattern matched no line separator, and ids may contain U+2028 and U+2029.
- **Fix.** The pattern has `DOTALL`.
- **Test.** `FormulaEscapingTest` failed before.
