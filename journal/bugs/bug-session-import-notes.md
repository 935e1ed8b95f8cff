# `import sessions` shortened stays silently, and dropped one in the repeated hour

- **Found by** an independent test of the operator's tools.
- **Showed:** a 62-hour stay became a faster vehicle without a note. A stay across the autumn clock change was skipped.
- **Cause:** nothing counted shortened stays, and a repeated local time was always the earlier instant.
- **Fix:** a note counts them. An end before its start takes the later instant.
- **Test:** `SessionImportTest.notesAShortenedStayAndKeepsOneInTheRepeatedHour`, which fails without the fix.
