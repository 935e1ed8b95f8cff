# An order that cannot start lends its rank to its feeder's other orders (open)

- **Found by** an independent test of the reservations for minimum powers. It predates them.
- **Symptom.** A gold order's minimum power exceeds its substation's limit. Bronze on its feeder gets that whole limit, and silver on another feeder gets nothing.
- **Cause, from reading.** The feeder reports the request at the rank of gold, for relief. The parent divides its headroom by those ranks, and ignores `Summary.OVERSIZED`.
- **Test.** `MinimumPowerAllowanceTest.goldThatCannotStartGivesBronzeNoHeadroomAtItsRank` is an expected failure.
- **Fix.** None was attempted. A summary does not say in which ranks the oversized part lies.
