# A stray quote dropped a file's rows

- **Found by** an independent test that tried the known faults of the project's dependencies.
- **Showed:** a comment in a forecast opened a quote and did not close it. The upload exited with 0 and dropped the 48 later rows, so 177 kW were committed on a 100 kW feeder.
- **Cause:** FastCSV 4.1.0 ends an unclosed field at the end of the file. Two stray quotes are even valid CSV, and make one field of the rows between them.
- **Fix:** FastCSV 4.4.1 with `allowUnclosedQuote(false)`. `CsvRecords`, through which every reader passes, also refuses a value with a line break if both the value and one of
  its later lines have the separators of a row that reaches the last required column. Refusing every line break would be simpler, but spreadsheets write them in comments.
- **Test:** `StrayQuoteTest`, whose five refusals failed without the fix.
- **Cost:** two searches for a character in each field. A comment of several lines that really has a row's separators is refused, with its row and the remedy.
