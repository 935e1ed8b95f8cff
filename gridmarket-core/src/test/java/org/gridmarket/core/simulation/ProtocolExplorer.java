package org.gridmarket.core.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.fixture.Invariant;
import org.gridmarket.core.fixture.RecordingOutput;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;

/**
 * Visits, breadth first, every interleaving of ticks, deliveries and a few external inputs.
 * All trades must cover the whole of slot 0.
 *
 * <p>A message stays deliverable until a delivery would change nothing, which covers loss, duplication, delay and
 * reordering. A step that changes nothing does not count.
 */
final class ProtocolExplorer {
    /** An input that the shard of {@code marketId} receives once, at any point. */
    record ExternalInput(String marketId, Object input) {}

    /** The search is complete if no state is unexpanded. In a quiescent state, no step changes anything. */
    record Result(int stateCount, int quiescentCount, int unexpandedCount, int depth) {}

    /** The state id of each shard, then the sorted ids of the inputs that can still arrive. */
    private static final class GlobalState {
        final int[] ids;
        final GlobalState previous;
        final int lastInputId;

        GlobalState(int[] ids, GlobalState previous, int lastInputId) {
            this.ids = ids;
            this.previous = previous;
            this.lastInputId = lastInputId;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof GlobalState state && Arrays.equals(ids, state.ids);
        }

        @Override
        public int hashCode() {
            long hash = 1;
            for (int id : ids) {
                hash = Hashing.combine(hash, id);
            }
            return Long.hashCode(hash);
        }
    }

    private final ShardAutomaton automaton = new ShardAutomaton();
    private final int tickId = automaton.internInput(ShardAutomaton.TICK);
    private final Set<GlobalState> visitedStates = new HashSet<>();
    private final Map<Integer, ExternalInput> externalInputsById = new TreeMap<>();
    private final TestGrid grid;
    private final int shardCount;

    ProtocolExplorer(TestGrid grid, List<ExternalInput> externalInputs) {
        this.grid = grid;
        shardCount = grid.getShards().size();
        externalInputs.forEach(external -> externalInputsById.put(automaton.internInput(external.input()), external));
    }

    /** Stops after the depth at which the search has passed {@code maxStateCount}, if it is not complete by then. */
    Result exploreStates(int maxStateCount) {
        int[] initialIds = IntStream.concat(
                        grid.getShards().stream().mapToInt(shard -> automaton.internInitialState(shard.getEngine())),
                        externalInputsById.keySet().stream().mapToInt(id -> id))
                .toArray();
        List<GlobalState> frontier = List.of(new GlobalState(initialIds, null, tickId));
        visitedStates.addAll(frontier);
        int quiescentCount = 0;
        int depth = 0;
        for (; visitedStates.size() < maxStateCount && !frontier.isEmpty(); depth++) {
            List<GlobalState> nextFrontier = new ArrayList<>();
            for (GlobalState state : frontier) {
                List<GlobalState> successors = listSuccessors(state);
                checkState(state, successors.isEmpty());
                quiescentCount += successors.isEmpty() ? 1 : 0;
                successors.removeIf(successor -> !visitedStates.add(successor));
                nextFrontier.addAll(successors);
            }
            frontier = nextFrontier;
        }
        frontier.forEach(state -> checkState(state, false));
        return new Result(visitedStates.size(), quiescentCount, frontier.size(), depth);
    }

    private List<GlobalState> listSuccessors(GlobalState state) {
        List<GlobalState> successors = new ArrayList<>();
        for (int index = 0; index < state.ids.length; index++) {
            successors.add(
                    index < shardCount
                            ? applyInput(state, index, tickId)
                            : applyInput(state, findRecipient(state.ids[index]), state.ids[index]));
        }
        successors.removeIf(state::equals);
        return successors;
    }

    private int findRecipient(int inputId) {
        String marketId = automaton.getInput(inputId) instanceof RecordingOutput.Message message
                ? message.recipientId()
                : externalInputsById.get(inputId).marketId();
        return grid.getShards().indexOf(grid.getShard(marketId));
    }

    private GlobalState applyInput(GlobalState state, int shard, int inputId) {
        ShardAutomaton.Transition transition = automaton.applyInput(state.ids[shard], inputId);
        int[] ids = Arrays.copyOf(
                state.ids, state.ids.length + transition.sentInputIds().size());
        ids[shard] = transition.stateId();
        int length = shardCount;
        for (int index = shardCount; index < ids.length; index++) {
            int id = index < state.ids.length
                    ? state.ids[index]
                    : transition.sentInputIds().get(index - state.ids.length);
            if (externalInputsById.containsKey(id) ? id != inputId : hasEffect(ids[findRecipient(id)], id)) {
                ids[length++] = id;
            }
        }
        Arrays.sort(ids, shardCount, length);
        return new GlobalState(Arrays.copyOf(ids, length), state, inputId);
    }

    private boolean hasEffect(int stateId, int inputId) {
        ShardAutomaton.Transition transition = automaton.applyInput(stateId, inputId);
        return transition.stateId() != stateId || !transition.sentInputIds().isEmpty();
    }

    private void checkState(GlobalState state, boolean quiescent) {
        Map<String, MarketDetail> marketsById = new HashMap<>();
        Map<String, Long> addedWatts = new HashMap<>();
        for (int shard = 0; shard < shardCount; shard++) {
            marketsById.putAll(automaton.getMarkets(state.ids[shard]));
            automaton
                    .getState(state.ids[shard])
                    .addedWatts()
                    .forEach((feederId, watts) -> grid.getNode(feederId)
                            .listPath()
                            .forEach(node -> addedWatts.merge(node.getId(), watts, Long::sum)));
        }
        try {
            EscrowChecker.checkAllowances(marketsById);
            marketsById.forEach((marketId, market) -> {
                checkFlow(
                        state,
                        market.overview(),
                        grid.getFlowWatts(marketId, 0) + addedWatts.getOrDefault(marketId, 0L));
                Invariant.CHANGES_BECOME_EFFECTIVE.check(
                        !quiescent || !market.overview().changeStatus().isPending(),
                        () -> "'" + marketId + "' stays pending");
            });
        } catch (AssertionError violation) {
            throw new AssertionError(violation.getMessage() + " after " + describePath(state), violation);
        }
    }

    /** A derating binds once it has been applied and the market reports no pending change. */
    private void checkFlow(GlobalState state, MarketOverview market, long watts) {
        NetworkNode node = market.node();
        boolean fits = watts <= node.importLimitWatts() && -watts <= node.exportLimitWatts();
        for (Map.Entry<Integer, ExternalInput> entry : externalInputsById.entrySet()) {
            if (entry.getValue().input() instanceof Operation.SetLimit limit
                    && limit.marketId().equals(node.id())
                    && !market.changeStatus().isPending()
                    && Arrays.binarySearch(state.ids, shardCount, state.ids.length, entry.getKey()) < 0) {
                fits &= watts <= limit.importLimitWatts() && -watts <= limit.exportLimitWatts();
            }
        }
        Invariant.FLOW_WITHIN_LIMITS.check(fits, () -> "node '" + node.id() + "' imports " + watts + " W");
    }

    private String describePath(GlobalState state) {
        if (state.previous == null) {
            return "the steps:";
        }
        Object input = automaton.getInput(state.lastInputId);
        return describePath(state.previous) + "\nshard " + Arrays.mismatch(state.ids, state.previous.ids) + ": "
                + input;
    }
}
