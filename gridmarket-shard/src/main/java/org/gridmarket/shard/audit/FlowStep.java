package org.gridmarket.shard.audit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gridmarket.core.audit.FlowAudit;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.protocol.v1.MarketMove;
import org.jspecify.annotations.Nullable;

/** What one log entry of one shard did to flows and limits. */
final class FlowStep {
    /** For each shard whose messages the entry holds, the newest of that shard's entries that produced one. */
    final Map<Integer, Long> sourceIndexesByShardId = new HashMap<>();

    final List<Operation> operations = new ArrayList<>();
    final List<String> effectiveMarketIds = new ArrayList<>();
    final List<MeasuredReduction> reductions = new ArrayList<>();
    final List<MoveAudit.Step> moves = new ArrayList<>();

    /** The moves that arrive in this step from another shard, whose departures must be merged first. */
    final List<Long> arrivingMoveIds = new ArrayList<>();

    long index;
    long marketMillis;

    /** Whether a market of the shard still reconciles its allowances after the entry. */
    boolean isRecovering;

    PendingAudit.@Nullable Sample pendingSample;
    /** From the root to each arriving market, whose creation a forced recovery may have lost. */
    final List<List<String>> arrivalPaths = new ArrayList<>();

    private final List<String> feederIds = new ArrayList<>();
    private final List<FillKind> kinds = new ArrayList<>();

    /** The start, end and power of each schedule change. */
    private final LongArrayList changes = new LongArrayList();

    void addChanges(DeviceEvent event) {
        for (int change = 0; change < event.getChangeCount(); change++) {
            addChange(
                    event.getFeederId(),
                    event.getChangeKind(change),
                    event.getChangeStartMillis(change),
                    event.getChangeEndMillis(change),
                    event.getChangePowerWatts(change));
        }
    }

    void addChange(String feederId, FillKind kind, long startMillis, long endMillis, long powerWatts) {
        feederIds.add(feederId);
        kinds.add(kind);
        changes.add(startMillis);
        changes.add(endMillis);
        changes.add(powerWatts);
    }

    boolean hasRepair() {
        return moves.stream().anyMatch(step -> step.move().getIsRepair());
    }

    Stream<MarketMove> streamArrivingMoves() {
        return moves.stream().map(MoveAudit.Step::move).filter(move -> arrivingMoveIds.contains(move.getId()));
    }

    int getChangeCount() {
        return feederIds.size();
    }

    /** Passes the step to {@code flows}, without the changes that start before {@code fromMillis} or end by {@code recoveryMillis}. */
    void applyTo(FlowAudit flows, long fromMillis, long recoveryMillis) {
        arrivalPaths.forEach(flows::addNodes);
        operations.forEach(flows::apply);
        for (int change = 0; change < feederIds.size(); change++) {
            long startMillis = changes.getLong(3 * change);
            if (startMillis >= fromMillis && changes.getLong(3 * change + 1) > recoveryMillis) {
                flows.addChange(
                        feederIds.get(change),
                        kinds.get(change),
                        startMillis,
                        changes.getLong(3 * change + 1),
                        changes.getLong(3 * change + 2));
            }
        }
    }

    void applyTo(MoveAudit audit, int shardId) {
        for (Operation operation : operations) {
            if (operation instanceof Operation.AddMarket market) {
                audit.acceptCreation(shardId, market.marketId());
            }
        }
        moves.forEach(move -> audit.acceptStep(shardId, move));
    }
}
