package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.RecordingOutput;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.market.CommandOutcome;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.view.MarketDetail;

/**
 * The real engine as a finite automaton: a state is a snapshot, and each transition is computed once. The clock and the
 * quote version are reset for every input, so a tick that has nothing to do leads back to the same state.
 */
final class ShardAutomaton {
    /** The input that runs a tick. Others are a {@link Command}, an {@link Operation} or a message. */
    static final Object TICK = "tick";

    /** A shard's market chunks, and by feeder the import that its events have added since the initial state. */
    record State(ByteBuffer header, List<ByteBuffer> markets, Map<String, Long> addedWatts) {}

    record Transition(int stateId, List<Integer> sentInputIds) {}

    private final Map<State, Integer> stateIds = new HashMap<>();
    private final List<State> states = new ArrayList<>();
    private final List<Map<String, MarketDetail>> viewsByStateId = new ArrayList<>();
    private final List<Map<Integer, Transition>> transitionsByStateId = new ArrayList<>();
    private final Map<Object, Integer> inputIds = new HashMap<>();
    private final List<Object> inputs = new ArrayList<>();

    int internInitialState(MarketShard shard) {
        return internState(Snapshots.takeSnapshot(shard).get(0), shard, Map.of());
    }

    private int internState(ByteBuffer header, MarketShard shard, Map<String, Long> addedWatts) {
        List<ByteBuffer> chunks = Snapshots.takeSnapshot(shard);
        return stateIds.computeIfAbsent(new State(header, chunks.subList(1, chunks.size()), addedWatts), state -> {
            ShardQueries queries = shard.getQueries();
            viewsByStateId.add(
                    queries.listMarketIds().stream().collect(Collectors.toMap(id -> id, queries::findMarket)));
            transitionsByStateId.add(new HashMap<>());
            states.add(state);
            return states.size() - 1;
        });
    }

    int internInput(Object input) {
        return inputIds.computeIfAbsent(input, key -> {
            inputs.add(key);
            return inputs.size() - 1;
        });
    }

    Object getInput(int inputId) {
        return inputs.get(inputId);
    }

    State getState(int stateId) {
        return states.get(stateId);
    }

    Map<String, MarketDetail> getMarkets(int stateId) {
        return viewsByStateId.get(stateId);
    }

    Transition applyInput(int stateId, int inputId) {
        return transitionsByStateId
                .get(stateId)
                .computeIfAbsent(inputId, key -> runEngine(getState(stateId), getInput(inputId)));
    }

    private Transition runEngine(State state, Object input) {
        RecordingOutput output = new RecordingOutput();
        MarketShard shard = MarketShard.restore(
                Stream.concat(Stream.of(state.header()), state.markets().stream())
                        .toList(),
                output);
        if (input instanceof RecordingOutput.Message message) {
            shard.deliver(List.of(message.toMarketMessage()));
        } else if (input instanceof Command command) {
            assertThat(shard.execute(command)).isEqualTo(CommandOutcome.DECIDED);
        } else if (input instanceof Operation operation) {
            shard.apply(operation);
        } else {
            shard.tick();
        }
        Map<String, Long> addedWatts = new HashMap<>(state.addedWatts());
        List<Integer> sentInputIds = new ArrayList<>();
        for (Object emitted : output.drainOutputs()) {
            if (emitted instanceof RecordedEvent event) {
                event.changes().forEach(change -> addedWatts.merge(event.feederId(), change.watts(), Long::sum));
            } else {
                sentInputIds.add(internInput(emitted));
            }
        }
        return new Transition(internState(state.header(), shard, addedWatts), sentInputIds);
    }
}
