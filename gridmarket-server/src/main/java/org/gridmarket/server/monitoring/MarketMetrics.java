package org.gridmarket.server.monitoring;

import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Predicate;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.core.view.Quote;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.server.grpc.MovingMarkets;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardReplica;
import org.gridmarket.shard.ShardView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the markets of the shards that the node leads. Only supply points have series of their own. */
public record MarketMetrics(ShardHost host) implements MeterBinder {
    private static final Logger LOGGER = LoggerFactory.getLogger(MarketMetrics.class);

    @Override
    public void bindTo(MeterRegistry registry) {
        for (ShardReplica replica : host.listReplicas()) {
            ShardLeader leader = replica.findLeader();
            if (leader == null) {
                continue;
            }
            try {
                Samples samples = Samples.ofShard(registry, replica.getShardId());
                samples.addGauge(
                        "dropped.inputs",
                        "Inputs that made the engine of this rules version throw",
                        leader.getState().query(ShardView::droppedInputCount));
                samples.addGauge(
                        "unconfirmed.markets",
                        "Markets that fill nothing until an operator confirms a recovery",
                        leader.getState()
                                .query(view ->
                                        view.queries().getUnconfirmedEpochs().size()));
                addCounts(
                        samples,
                        MovingMarkets.queryEachMarket(
                                leader.getState(), (queries, id) -> sampleMarket(registry, queries, id)));
            } catch (ReplicationException | StatusRuntimeException exception) {
                LOGGER.debug(
                        "Shard {} is reloading or moving a market, and is not sampled",
                        replica.getShardId(),
                        exception);
            }
        }
    }

    private static void addCounts(Samples samples, List<MarketOverview> markets) {
        samples.addGauge("markets", "Markets of the shard", markets.size());
        samples.addGauge(
                "missing.forecast.markets",
                "Markets without a forecast for an open slot",
                countMarkets(markets, market -> market.assumedSlotCount() > 0));
        markets.stream()
                .mapToLong(MarketOverview::forecastRemainingMillis)
                .min()
                .ifPresent(millis -> samples.addGauge(
                        "forecast.remaining.seconds", "Market time until the first gap in a forecast", millis / 1000));
        samples.addGauge(
                "stale.measurement.markets",
                "Markets whose latest measurement is more than a minute old",
                countMarkets(markets, MarketOverview::hasStaleMeasurement));
        samples.addGauge(
                "measured.overload.markets",
                "Markets whose measured flow is beyond a limit",
                countMarkets(markets, MarketOverview::hasMeasuredOverload));
        LongSummaryStatistics overloads = markets.stream()
                .map(market -> market.changeStatus().overload())
                .filter(Objects::nonNull)
                .mapToLong(ChangeStatus.Overload::excessWatts)
                .summaryStatistics();
        samples.addGauge(
                "overloaded.markets", "Markets with a flow beyond a limit in the horizon", overloads.getCount());
        samples.addGauge("max.excess.watts", "The largest flow beyond a limit", Math.max(0, overloads.getMax()));
        samples.addGauge(
                "cut.off.markets",
                "Markets whose parent's signals are overdue",
                countMarkets(markets, MarketOverview::cutOff));
        samples.addGauge(
                "pending.markets",
                "Markets with a change of capacity that is not yet effective",
                countMarkets(markets, market -> market.changeStatus().isPending()));
    }

    private static long countMarkets(List<MarketOverview> markets, Predicate<MarketOverview> condition) {
        return markets.stream().filter(condition).count();
    }

    private static MarketOverview sampleMarket(MeterRegistry registry, ShardQueries queries, String marketId) {
        MarketOverview market = queries.getOverview(marketId);
        if (market.node().parentId() == null) {
            Samples.of(registry, "market", marketId)
                    .addGauge(
                            "supply.remaining.seconds",
                            "Market time until the first slot without supply",
                            computeSupplyMillis(queries, marketId) / 1000);
        }
        return market;
    }

    private static long computeSupplyMillis(ShardQueries queries, String rootId) {
        long endMillis = queries.getMarketMillis();
        for (Quote.SlotPrice slot :
                Objects.requireNonNull(queries.findQuote(rootId)).slots()) {
            if (slot.startMillis() <= endMillis) {
                endMillis = Math.max(
                        endMillis, slot.startMillis() + queries.getParameters().getSlotMillis());
            }
        }
        return endMillis - queries.getMarketMillis();
    }
}
