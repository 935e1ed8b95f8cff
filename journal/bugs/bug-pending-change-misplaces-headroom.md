# A pending change sold headroom twice, or curtailed fills that fitted

- **Found by** an independent check of recorded requests.

| Symptom | Cause | Fix | Test in `PendingCapacityTest` |
|---|---|---|---|
| 75 kW were sold after a derating to 50 kW | The parent counted on a recall from a child that was cut off | While such a child keeps an excess, the others return all unsold allowance | `reachableFeederSellsNoHeadroomThatACutOffSiblingHolds` |
| A cut-off feeder sold its whole allowance on top of a new forecast | Only its own capacity had that forecast | A rise comes out of the allowance until the parent acknowledges it | `cutOffFeederTakesItsNewBaseLoadFromItsAllowance` |
| Moving 20 kW of forecast between two feeders curtailed 20 kW | Both counted with their higher value while pending | [The new value applies at once](../unknown-values.md#a-pending-forecast) | `forecastsThatMoveLoadBetweenFeedersCurtailNothing` |

- **Cost.** After a higher forecast, a market on another shard than its parent leaves that much allowance unused for one round trip. A child counts as cut off only after 1.5 s, so its siblings keep their shares until then.
