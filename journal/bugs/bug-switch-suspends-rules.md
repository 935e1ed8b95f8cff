# A switch suspended other rules

## The feeder filled before its transfer

- **Found by** an independent check of recorded requests, and a test of the manual.
- **Symptom.** An order filled 7 kW while the switch was `pending`. Cancels could raise the net flow, and forecasts were accepted.
- **Cause.** The hold, the bound and the fixed base load began at the transfer.
- **Fix.** All three begin with the switch.
- **Test.** `OpenSwitchTest.feederMakesNoFillBeforeItsTransfer`, `cancelRaisesNoNetFlowBeforeTheTransfer` and `baseLoadIsFixedBeforeTheTransfer`.

## A derating of the old path stayed pending

- **Found by** the design of the switch, which accepted it.
- **Symptom.** The old parent curtailed its other feeders down to gold, and then waited for the end of the switch.
- **Cause.** It only reserved the transferred feeder's flow, and could not order a cut.
- **Fix.** A switch's markets share a shard. In the tick in which the old ancestor's curtailment is due, it divides the excess by level between such feeders and its children, and the feeders cut first.
  Their opposite flow is bounded too, so that cut needs no grant. This replaces the rule that only unblocked a sibling's curtailment.
- **Test.** `OpenSwitchTest.deratingOfTheOldParentCurtailsTheFeederByLevel` and `overloadedOldParentCurtailsFillsThatOffsetEachOther`. The mixed simulation no longer excuses a switch that the old path blocks.
- **Cost.** An outage that is declared for the old parent takes the feeder's fills, even if they are about to leave it. They queue again.
