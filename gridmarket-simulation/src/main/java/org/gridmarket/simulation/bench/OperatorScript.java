package org.gridmarket.simulation.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.scenario.TimedOperation;

/** Builds the operator's changes of a run: the price change that causes the herd, the wind drop and the storm. */
final class OperatorScript {
    /** The price change raises every price from this time on, where most of the book is scheduled. */
    static final long PRICE_RISE_START_MILLIS = BenchScenario.toMarketMillis(2 + 24);

    static final int PRICE_RISE_PENCE_PER_MWH = 15_000;
    private static final int REMAINING_WIND_PERCENT = 20;
    private static final int DERATED_NODE_PERCENT = 10;
    private static final int DERATED_LIMIT_PERCENT = 60;
    private static final long DERATING_END_MILLIS = BenchScenario.toMarketMillis(8 + 24);

    /** An operation that is due {@code offsetMillis} after the start of the measured period. */
    record Step(long offsetMillis, Operation.OnMarket operation) {}

    private OperatorScript() {}

    /** Returns the steps in time order. */
    static List<Step> listSteps(BenchScenario scenario, Workload workload) {
        List<Step> steps = listPublications(scenario, workload);
        if (workload.disturbances().stormStartSeconds() != Disturbances.NONE) {
            steps.addAll(listDeratings(scenario, workload.disturbances().stormStartSeconds()));
        }
        steps.sort(Comparator.comparingLong(Step::offsetMillis));
        return steps;
    }

    /** Returns the feeders that {@code steps} derate, directly or through an ancestor. */
    static Set<String> findCurtailableFeederIds(BenchScenario scenario, List<Step> steps) {
        Set<String> deratedIds = steps.stream()
                .map(Step::operation)
                .filter(Operation.AddLimit.class::isInstance)
                .map(Operation.OnMarket::marketId)
                .collect(Collectors.toSet());
        return scenario.listFeederIds().stream()
                .filter(id -> deratedIds.contains(id)
                        || !Collections.disjoint(
                                deratedIds, scenario.getNetwork().getAncestorIds(id)))
                .collect(Collectors.toSet());
    }

    /** A publication replaces whole slots, so the later of the two changes repeats the earlier. */
    private static List<Step> listPublications(BenchScenario scenario, Workload workload) {
        int priceSecond = workload.disturbances().priceHerd() ? workload.load().herdStartSeconds() : Disturbances.NONE;
        int windSecond = workload.disturbances().windDropSeconds();
        List<Step> steps = new ArrayList<>();
        for (TimedOperation entry : scenario.getTimedOperations()) {
            Operation.PublishSupply supply = (Operation.PublishSupply) entry.operation();
            for (int second = 0; second <= Math.max(priceSecond, windSecond); second++) {
                if (second == priceSecond) {
                    supply = changeSlots(supply, OperatorScript::raisePrices);
                }
                if (second == windSecond) {
                    supply = changeSlots(supply, OperatorScript::reduceWind);
                }
                if (second == priceSecond || second == windSecond) {
                    steps.add(new Step(TimeUnit.SECONDS.toMillis(second), supply));
                }
            }
        }
        return steps;
    }

    private static Operation.PublishSupply changeSlots(
            Operation.PublishSupply supply, UnaryOperator<SlotSupply> change) {
        return new Operation.PublishSupply(
                supply.marketId(), supply.slots().stream().map(change).toList());
    }

    private static SlotSupply raisePrices(SlotSupply slot) {
        int rise = slot.startMillis() >= PRICE_RISE_START_MILLIS ? PRICE_RISE_PENCE_PER_MWH : 0;
        return new SlotSupply(
                slot.startMillis(),
                slot.tranches().stream()
                        .map(tranche -> new Tranche(tranche.price() + rise, tranche.quantityWatts()))
                        .toList());
    }

    /** Wind is the cheapest tranche. */
    private static SlotSupply reduceWind(SlotSupply slot) {
        List<Tranche> tranches = new ArrayList<>(slot.tranches());
        Tranche wind = tranches.get(0);
        tranches.set(0, new Tranche(wind.price(), wind.quantityWatts() * REMAINING_WIND_PERCENT / 100));
        return new SlotSupply(slot.startMillis(), tranches);
    }

    static List<Step> listDeratings(BenchScenario scenario, int startSeconds) {
        List<NetworkNode> nodes = new ArrayList<>(scenario.getNetwork().getNodes());
        nodes.removeIf(node -> node.kind() == NodeKind.GSP);
        Collections.shuffle(nodes, new Random(scenario.getSeed()));
        int count = Math.max(1, nodes.size() * DERATED_NODE_PERCENT / 100);
        List<Step> steps = new ArrayList<>();
        for (NetworkNode node : nodes.subList(0, count)) {
            long delayMillis = TimeUnit.SECONDS.toMillis(Disturbances.STORM_SECONDS) * steps.size() / count;
            steps.add(new Step(
                    TimeUnit.SECONDS.toMillis(startSeconds) + delayMillis,
                    new Operation.AddLimit(
                            node.id(),
                            "storm",
                            BenchScenario.START_MILLIS,
                            DERATING_END_MILLIS,
                            node.importLimitWatts() * DERATED_LIMIT_PERCENT / 100,
                            node.exportLimitWatts())));
        }
        return steps;
    }
}
