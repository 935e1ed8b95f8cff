package org.gridmarket.gateway.openadr;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.view.Quote;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;

/** Finds one caller's events: the prices of the feeders on which it has devices, and then each device's limits. */
record EventFinder(DeviceFinder devices) {
    private static final int MAX_ATTEMPT_COUNT = 3;

    private interface EventFactory {
        EventJson createEvent(long nowMillis);
    }

    CompletableFuture<List<EventJson>> listPage(Search search) {
        return readPage(search, 1);
    }

    /** A listed device may be transferred before its schedule is read. Leaving it out would end the client's paging. */
    private CompletableFuture<List<EventJson>> readPage(Search search, int attemptNumber) {
        return (search.targets().isEmpty() ? listAll(search) : listTargeted(search)).exceptionallyCompose(failure -> {
            if (!Gateway.hasKind(failure, ClientException.Kind.PERMISSION_DENIED)) {
                return CompletableFuture.failedFuture(failure);
            }
            return attemptNumber < MAX_ATTEMPT_COUNT
                    ? readPage(search, attemptNumber + 1)
                    : CompletableFuture.failedFuture(
                            HttpException.unavailable("the page's devices are being transferred"));
        });
    }

    private CompletableFuture<List<EventJson>> listAll(Search search) {
        return devices.listFeederIds()
                .thenCompose(feederIds -> devices.listPage(search.advancePast(feederIds.size()))
                        .thenCompose(page -> readEvents(search.selectPage(feederIds), page)));
    }

    private CompletableFuture<List<EventJson>> listTargeted(Search search) {
        return devices.findByTargets(search.targets()).thenCompose(matches -> {
            List<String> feederIds = matches.stream()
                    .map(Device::feederId)
                    .distinct()
                    .filter(feederId -> search.targets().contains(ObjectIds.formatFeederTarget(feederId)))
                    .toList();
            List<Device> targetedDevices = matches.stream()
                    .filter(device -> search.targets().contains(ObjectIds.formatResourceId(device)))
                    .toList();
            return readEvents(
                    search.selectPage(feederIds),
                    search.advancePast(feederIds.size()).selectPage(targetedDevices));
        });
    }

    /** Reads the clock last, because a schedule lacks what was delivered before it was read. */
    private CompletableFuture<List<EventJson>> readEvents(List<String> feederIds, List<Device> limitedDevices) {
        Map<String, CompletableFuture<Quote>> quotes = new HashMap<>();
        Function<String, CompletableFuture<Quote>> readQuote =
                feederId -> quotes.computeIfAbsent(feederId, devices.queries()::getQuote);
        return Futures.gather(feederIds, feederId -> readQuote.apply(feederId).thenCompose(this::readPrices))
                .thenCombine(
                        Futures.gather(
                                limitedDevices,
                                device -> readQuote
                                        .apply(device.feederId())
                                        .thenCompose(quote -> readLimits(device, quote))),
                        (prices, limits) -> Stream.concat(prices.values().stream(), limits.values().stream())
                                .toList())
                .thenCompose(factories -> devices.queries()
                        .getClock()
                        .thenApply(clock -> factories.stream()
                                .map(factory -> factory.createEvent(clock.readingMillis()))
                                .toList()));
    }

    private CompletableFuture<EventFactory> readPrices(Quote quote) {
        return getSlotParameters(quote.marketId())
                .thenApply(parameters -> nowMillis -> EventJson.ofQuote(quote, parameters, nowMillis));
    }

    private CompletableFuture<EventFactory> readLimits(Device device, Quote quote) {
        return devices.queries()
                .getDevice(device.id())
                .thenCombine(
                        getSlotParameters(device.feederId()),
                        (detail, parameters) ->
                                nowMillis -> EventJson.ofSchedule(detail, quote, parameters, nowMillis));
    }

    private CompletableFuture<MarketParameters> getSlotParameters(String feederId) {
        return devices.cache().getSlotParameters(devices.queries(), feederId);
    }
}
