# Price periods and ambiguous values

## Period length

Hourly and quarter-hourly price files were refused. Holding each price until the next row would accept them all, but would
also hide a missing row. The length is instead the greatest common divisor of a day and all steps between rows, so a gap
stays an error. Steps are also measured on the local clock, because daily prices are 23 or 25 hours apart at a clock
change. A whole hourly day in a finer file counts as hourly. A single day of 24 numbered periods could be half a day of
half hours, so it needs `--period-minutes`.

A row that states its end needs none of this, so only such rows may differ in length.

## Units and zones

Column names were compared without punctuation, and then discarded, so `Unit rate (p/kWh)` was read as pounds per MWh and `Datetime (UTC)` as
London time. The name as written now decides. A guess from the size of the prices was rejected: 24.5 is plausible in both units. Half a unit,
such as `price_per_kwh`, is an error, because pence and pounds differ by a factor of 100.

## The repeated hour

A local time is the later instant if the previous row is not before its earlier one. The first version excluded a previous
row equal to the later instant, and so silently swapped two prices in a file that was sorted as text. Its test caught that;
such a file is now refused.

## Options for ambiguous values

`--date-order` and `--decimal-mark` set a process-wide default, like the locale. A parameter would have gone through 16 call
sites and every caller of `Scenario.open`, for a value that is the same for a whole command. The cost is that one process
cannot state two conventions at once.
