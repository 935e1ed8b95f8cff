# A netted curtailment left a fill below the minimum power

- **Found by:** The project's records.
- **Symptom:** A derating left a vehicle exporting 1 kW, below its 1.38 kW, and a buyer on another feeder relied on that.
- **Cause:** Removing the rest needed headroom that the buyer held, and the curtailment ended once the limit was met.
- **Fix:** `Curtailer` treats such a remainder as a waiting curtailment, so the ancestors curtail the flow that relies on it. With no headroom in either direction, it is curtailed together with the feeder's opposite fills.
- **Test:** `MinimumPowerAllowanceTest.nettedCurtailmentLeavesNoFillBelowTheMinimum`, which fails without the fix, and a new check in `ProgressChecker`.
- **Cost:** Others lose up to one more minimum power. The remainder lasts for the turns that remove it, and its ancestors' changes stay pending meanwhile. Where no turn is safe, it stays, as any other excess does.

## Remainders that stayed

Two seeds of `FaultSimulationTest` showed the first case, and reading the code the others. Each test is in `MinimumPowerAllowanceTest`, and fails without the fix.

| Cause | Fix | Test |
|---|---|---|
| A part-slot fill on the same feeder held the headroom. It yielded to an excess, but not to a remainder | It yields to both | `remainderIsCurtailedWithThePartSlotFillThatReliesOnIt` |
| The feeder's own capacity had no room, which no ancestor can grant | That part is curtailed together with the opposite fills | `remainderIsCurtailedWithTheLocalBuyThatReliesOnIt` |
| No fill of an order with a pending release counted as a remainder | `Curtailer` records the rows in which it has left one | `curtailmentLeavesNoFillBelowTheMinimumOfAnOrderWithAPendingRelease` |

An independent test of the engine then found three more, with fixed powers. Their tests also fail without the fixes.

| Cause | Fix | Test |
|---|---|---|
| A mandatory target left no room, and equalled the position, so nothing cut the opposite fill. The derating stayed pending | The target counts like the capacity | `remainderIsCurtailedWithTheLocalSellThatAnAncestorCannotCarry` |
| `Crosser` refilled a pair that a curtailment had taken, without end | Nothing crosses during a curtailment in the slot | `curtailmentOfFixedPowersEndsBelowAnOverload` |
| An ancestor's answer to a raised floor arrived after crossing or relief had refilled the pair, and raised the floor again | Both pause in the slot for 3 s after a curtailment | `curtailmentOfFixedPowersEndsWithDelayedSignals` |

One of 6,000 random scenarios with narrow limits had that cycle with an ordinary fill. The queue refilled a remainder, and the late cut of the buy
that relied on it took its headroom from that refill. The pause now covers such a refill. `curtailmentEndsIfTheRemainderCouldBeRefilled` fails without that.

The pause is a timeout, so signals that always take longer than 3 s could still keep that cycle going.
