# A start that had just passed selected tomorrow

- **Found by** an independent test that followed the manual.
- **Showed:** at 17:06, `limit --start 17:00 --end 19:00` derated the next day, and reported `effective`. `order place --earliest-start`, `base-load MARKET 17:00=KW` and `supply` moved by a day too.
- **Cause:** `Times` expanded every `HH:mm` to its next occurrence.
- **Fix:** a start selects the running period if that began less than an hour ago, and a half hour's start selects the running half hour.
  Always selecting the running period is wrong too: at 06:00, "22:00 to 07:00" probably means the coming night. Either guess can leave a wire unprotected, so a period that began 1 to 12 hours ago is refused with both full times.
- **Test:** `TimesTest`, which failed with the former rule.
