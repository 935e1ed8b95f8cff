# A feeder's limits apply by instant

## Problem

A market has one capacity per slot and direction, which was the lowest limit of the slot. An outage from minute 25 therefore curtailed a fill that ended at minute 20.

## Options

| Option | Defect |
|---|---|
| Round limits outward to slots, and document it | It curtails energy that never meets the limit |
| Allowances by instant at every level | Every summary and grant would become a step function |
| **By instant at a feeder, and by slot above it** | An ancestor's limit still curtails for whole slots |

A feeder knows each fill's period, so it needs no message. Its row has the slot's highest capacity, and a short list holds the periods with less. A new fill is split at their edges.
The position counts every fill for its whole slot, so it bounds the flow in any period, and a trade checks only that bound. Only a curtailment scans the orders for the exact flow.

A fill across an edge is curtailed whole, and the order books the unaffected part again.

## Wrong guesses

The mixed simulation found both:

- I expected a change of the row's capacity to wake the queue. Lifting a limit inside a slot leaves that capacity as it is, so orders waited until the next review.
- A request was raised to the order's minimum power even if no period allowed that. The feeder then held a grant that it could not use.

Views show the slot's lowest limit and capacity, so a feeder's position can exceed them.
