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
| **The lowest applies; a limit supersedes only the same period** | Built for 0.2.0, and replaced |

No change is refused or lifts another plan, and a client that posts the same period, or none, behaves as before. The cost is
that a higher limit inside a lower one does nothing, so every response lists the schedule. `replace` gives the old rule, which
`events.csv` and the stored operations of 0.1.0 need.

## Ids

Superseding by period was the wrong compromise. Every limit without a period has the same one, so 12 kW, then 0 kW, then removing the 0 left the full rating.
Telling planned from immediate limits took a stored requested start, two refusals for ambiguous removals, and a guess from the milliseconds of old
states, and still left three known issues. The option that the table rejects was right: a client that posts a higher limit and gets no increase sees that at once, in `lowerLimitIds`, and is safe
meanwhile.

| Question | Chosen | Rejected |
|---|---|---|
| Who chooses the id? | The caller of the operation. HTTP derives it from the idempotency key, so a repeat needs no stored response | An id in the HTTP body: a reused one lets a delayed removal hit a new limit |
| Two equal limits? | Two ids | One: either operator's removal would lift the other's |
| `replace`? | Kept, with a mandatory version. It is the only atomic way to set a value, and the fault check needs limits as registers | The command line reading that version itself, which would lift limits that its user has not seen |
| What is "that file"? | A hash of its rows, in each row's id. A market stores the last row number of each file, so a row applies once | One source for all scenarios: the second day's file would lift the first day's rows |
| Stored limits? | Each direction and period gets an id, and no row replaces it | Guessing their source from the old change records, which the first release lacks |
| A row above the rating? | An error when the file is read, unless the row has `yes` in `above_rating`. A market caps rows at a rating that was set later | A command option: it confirms every row, mistyped ones too, and eight commands read scenarios. Capping with a warning: a released study with such rows would change its results |

The audit reads old operations from the history, where they have no ids. It takes the latest as the limit, which is never below the true one, unless a limit above the rating
outlived the removal of a derating. Its old logic would have been 40 lines for data that no replay can execute.

Limits that started at once bypassed memory admission, because a replacement with an earlier end leaves a planned remainder and only started limits were counted.
A change that adds a planned entry now counts them all.

## Overload

An overload by base load leaves the change `effective`. As `pending` it would hold back every later forecast of that market,
although nothing remains to curtail. It is a separate field that feeds `excessKw`, the alert and the metric.
