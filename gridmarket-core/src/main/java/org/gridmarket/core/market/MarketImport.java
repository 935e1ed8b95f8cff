package org.gridmarket.core.market;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/** Markets from one other shard that have been decoded and checked. No other input may precede {@link #commit}. */
public final class MarketImport {
    private final ShardContext context;
    private final MarketRegistry registry;
    private final ShardClock sourceClock = new ShardClock();
    private final List<Market> markets = new ArrayList<>();

    MarketImport(ShardContext context, MarketRegistry registry, List<byte[]> encodedMarkets) {
        this.context = context;
        this.registry = registry;
        InputBounds.checkRange(
                "market count of a shard",
                (long) registry.listParentsFirst().length + encodedMarkets.size(),
                1,
                InputBounds.MAX_MARKETS_PER_SHARD);
        for (byte[] encodedMarket : encodedMarkets) {
            Codec reader = Codec.createReader(ByteBuffer.wrap(encodedMarket));
            sourceClock.readOrWriteFields(reader);
            Market market = Market.read(reader, context);
            if (registry.find(market.getNode().id()) != null) {
                throw new InvalidInputException("market '" + market.getNode().id() + "' already exists");
            }
            markets.add(market);
        }
        streamFeeders()
                .forEach(feeder -> DeviceIndex.forEachDevice(feeder, (deviceId, row) -> {
                    if (registry.getDeviceIndex().containsHash(Hashing.hashText(deviceId))) {
                        throw new InvalidInputException(
                                "the destination has device id '" + deviceId + "', or another id with the same hash");
                    }
                }));
    }

    /** Replaces each device's last history position with a function of its id and its last event sequence. */
    public void relinkEvents(ToLongBiFunction<String, Long> positionFunction) {
        streamFeeders().forEach(feeder -> {
            DeviceTable devices = feeder.getDevices();
            devices.streamRows()
                    .forEach(row -> devices.setLastPosition(
                            row, positionFunction.applyAsLong(devices.getId(row), devices.getLastEventSequence(row))));
            feeder.getArchive().relinkEvents(positionFunction);
        });
    }

    /** Adds the markets, closes the slots that ended while they were in transit, and voids the shard's quotes. */
    public void commit() {
        markets.forEach(registry::add);
        context.clock.advancePast(sourceClock);
        for (Market market : registry.listParentsFirst()) {
            market.prepareForChange();
            market.closeEndedSlots();
        }
    }

    private Stream<Feeder> streamFeeders() {
        return markets.stream().filter(Market::isFeeder).map(market -> (Feeder) market.getAllocator());
    }
}
