# Code structure

A design review of release 0.2.0 found acyclic modules and little literal duplication, but five obstacles to change. The client depended
on the whole engine. Three classes had several jobs each. Live classes read three earlier formats. Limits were checked in five places.
Most tests of the shard and control modules lived in `gridmarket-server`.

## The client's dependencies

`gridmarket-client` needed `gridmarket-protocol`, and through it `gridmarket-core`, only for value types and codecs.

| Option | Result |
|---|---|
| Move those classes and the `.proto` files into `gridmarket-api`, in their present packages | **Chosen.** No import changes. `org.gridmarket.core` and `org.gridmarket.protocol` now span two jars each, so the jars cannot be named Java modules |
| Also rename the packages | Not built: it breaks every program that imports `org.gridmarket.core.order`, as the manual told it to |

The gain is isolation, not size: the client's jars had 3.6 MB, and have 3.7 MB. The API also holds the schema of the log.

A program with the calls that the released client manual shows compiles against the release, and against the two new jars without the engine.
`javap` shows what else changed: six result records have longer constructors, and the rest is in the changelog.

## Classes with several jobs

| Class | Lines before, after | Keeps | Lost |
|---|---|---|---|
| `ShardReplica` | 505, 173 | The interface to the node | `ReplicaStateMachine`, `ReplicaRole`, `ReplicaResources`, `HistoryCompressionTask` |
| `ShardHandoff` | 569, 337 | The phases of a move | `MarketTransfers`, `MoveRepair`, `MoveSettlement` |
| `ControlPlane` | 343, 223 | The reconciling threads | `NodePause`, `NodeStatusReporter`, `UpgradeCompleter` |

The split added 360 lines of constructors, imports and accessors.

The review's renames left stored names alone, such as the file `recovery-permit` and the field `arrivals`. Older journal files use the old names:

| Old | New | Old | New |
|---|---|---|---|
| `Boundary` | `AllowanceState` | `RejoinGate` | `ElectionBarrier` |
| `Trader` | `ScheduleUpdater` | `ReportSet` | `PeerLogStates` |
| `Offers` | `SlotAvailability` | `RecoveryPermit` | `SingleStartMarker` |
| `Crosser` | `OppositeOrderMatcher` | `RecoveryCensus` | `RecoveryReconciler` |
| `Workspace` | `ScratchBuffers` | `MarketCensus` | `MarketInventory` |
| `DeliveredFloors` | `DeliveredPriceBounds` | `Arrivals` | `ImportedMarketIndex` |
| `Limits` | `InputBounds` | `CopiedChains` | `CopiedEventPositions` |
| `Rounds` | `BatchSchedule` | `DeliveryReader` | `MoveChunkReader` |
| `Timetable` | `ScheduledOperations` | `InputGuard` | `FailedInputFilter` |
| `Codec.transfer` | `readOrWriteField` | `Allocator.review` | `recomputeAllSlots` |

A rename that compiles can still break a test: `PlantedFault` and `tools/plant_faults.py` patch source text by pattern, and both needed an edit.

## Readers of earlier formats

A snapshot is an untagged sequence of fields, so an earlier one can only be read in the order of the live classes.

| Option | Result |
|---|---|
| Convert the bytes to the present format before any live class sees them | Not built. It needs a second copy of the whole layout, and the index of version 1, the pledges and the issue times are derived from live objects |
| Move each obsolete layout into `core.migration`, and leave a guard where a field was added | **Chosen.** 77 calls of `Codec.hasFieldsOf` remain in the live classes |

`ArchitectureTest` lets only a `migration` package read the format version. The 98 snapshots of formats 1 to 3 in the fixtures and test resources
convert to the same bytes as before the move. The guards can go only with a neutral export, written by the earlier release itself.

Two kinds of conversion remain in live classes, because a package may not depend on one that calls it:

- `Link` and the values that it holds (`SupplySignal`, `SupplyReport`, `LoadRange`, `PublishedLoads`) pass what `migration` has read to their own constructors.
- `Market`, `OperatorState`, `Capacity`, `OrderTable`, `ColdStart` and `PledgeRebuild` derive state that earlier formats lack, with private methods of the live rules.

No other module has such a package. Their formats are protobuf, in which an absent field has a default, or are still written, as the first archive format is.

Of the code for old programs, `market_moved` on a truncated response is deleted. Three candidates stay. `UpgradeGate.hasCompletedUpgrade` repairs a
node that applied the completion under the earlier release. Stored positions include the random shifts of `HistoryEpochs`. A plain `after=N` is documented.

## Limit checkers

Two checkers compare flows with limits: `FlowAudit`, and `tools/check_run.py`, which has no product code and which CI runs on the tutorial's simulation.
Two more were first kept, because each knows the limits in its own way. They keep only that knowledge, and pass it to `FlowAudit.checkSchedule` as `FlowLimits`.

| Source of limits | Input | What only it knows |
|---|---|---|
| The audit's `NodeCapacity` | Logs, or events in causal order. The benchmark's `LimitAudit` only feeds it | Measured reductions |
| `NodeModel` | Every input of an engine test | The effective forecast, for every future instant after each input. The audit's own limits allow a pending forecast |
| `Capacities`, through `LimitCheck` | What clients saw during faults | Changes with an unknown outcome. A flow that is known only as a range becomes two schedules, its lowest and its highest |
| `tools/check_run.py` | A run's CSV files | That a derating binds within 5 s of its row |

On 20,000 random histories, 8,125 of them with an overload, `LimitCheck` counts the same violations as with its own comparison. The cost is that a fault in
`FlowAudit` now blinds the engine's tests and the fault check too. `FlowAuditTest` and the planted faults guard it.

The mixed simulation had a fifth, which differed from `NodeModel` in pairing each pending
limit with its own margin. `NodeModel` now does that too. On the 1.76 million capacities that the simulation's tests compare, it was never the looser one,
and was stricter on 8,875. Three planted faults fail on the same seeds with that fifth checker, with `NodeModel`'s own comparison, and now:

| Fault | Seeds of 60 that catch it |
|---|---|
| A parent regrants before the release | 20 |
| A parent trusts stale curves | 19 |
| An outage keeps its fills | 13 |

## Tests

The tests that need no node moved into their modules, and `gridmarket-shard` shares its fixtures as a test jar. A build with `maven.test.skip`, which the
launcher uses, makes no such jar, so the dependency is in a profile. Twelve shard and control tests call a node's gRPC services, and stay in `gridmarket-server`.

## Dead and repeated code

The guess was that much of the engine's 33,000 lines was dead. A scan of all call sites in the bytecode found one uncalled method in it, and four
that only tests call, to observe or force its state. No field is only stored, and no parameter of the market rules is unread. The repeated lines of the engine are
mostly field lists and constructors. It gets smaller only by losing rules or formats.
