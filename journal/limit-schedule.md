# Overlapping limits

## Problem

A change set both directions, and the latest won. A limit with no period therefore erased a planned outage. The dashboard
copied the present import limit into a change of export, which made a night rating permanent. And a 5 kW limit under 19.7 kW
of base load reported no excess, because the excess counted only what the market could curtail.

## Options

| Rule | Why not |
|---|---|
| Refuse a change that would raise a scheduled limit | An emergency derating to 20 kW fails because next week has an outage at 0 kW |
| A limit with a period overrides one without | A planned 50 kW window lifts an emergency limit of 3 kW |
| Limits with ids, deleted by id | Clients that raise a limit by posting again would never raise it |
| **The lowest applies; a limit supersedes only the same period** | Built |

No change is refused or lifts another plan, and a client that posts the same period, or none, behaves as before. The cost is
that a higher limit inside a lower one does nothing, so every response lists the schedule. `replace` gives the old rule, which
`events.csv` and the stored operations of 0.1.0 need.

## Overload

An overload by base load leaves the change `effective`. As `pending` it would hold back every later forecast of that market,
although nothing remains to curtail. It is a separate field that feeds `excessKw`, the alert and the metric.
