package org.gridmarket.faultcheck.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.DecodedEvent;

/** Checks quotes and the orders that name them. Ages are measured on the client's clock as well as the market's. */
final class QuoteCheck implements Consumer<Observation> {
    private static final long MAX_AGE_MILLIS = 1000;
    private static final int RETAINED_QUOTES_PER_MARKET = 256;

    private final Findings findings;
    private final Map<String, NavigableMap<Long, Observation.QuoteReceived>> quotesByMarketId = new HashMap<>();
    private final Map<Observation.CommandSent, Observation.QuoteReceived> quotesByRequest = new HashMap<>();

    QuoteCheck(Findings findings) {
        this.findings = findings;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.QuoteReceived received) {
            checkVersion(received);
        } else if (observation instanceof Observation.CommandSent sent && sent.intent() == Observation.Intent.NEW) {
            Observation.QuoteReceived named =
                    getQuotes(sent.feederId()).get(sent.command().quoteVersion());
            if (named != null) {
                quotesByRequest.put(sent, named);
            }
        } else if (observation instanceof Observation.CommandAnswered answer) {
            Observation.QuoteReceived named = quotesByRequest.remove(answer.request());
            if (named != null && answer.result() instanceof CommandResult.Decided decided) {
                checkNamedQuote(answer.request(), named, decided.event());
            }
        } else if (observation instanceof Observation.EventDelivered delivered && hasFill(delivered.event())) {
            DecodedEvent event = delivered.event();
            findings.checkThat(
                    Promise.QUOTES,
                    event.getQuoteVersion() > 0 && event.getQuoteAgeMillis() <= MAX_AGE_MILLIS,
                    () -> EventAudit.describeEvent(event) + " filled on quote " + event.getQuoteVersion()
                            + " at an age of " + event.getQuoteAgeMillis() + " ms");
        }
    }

    static boolean hasFill(DecodedEvent event) {
        return IntStream.range(0, event.getChangeCount())
                .anyMatch(index -> event.getChangeKind(index) == FillKind.FILL);
    }

    private void checkVersion(Observation.QuoteReceived received) {
        Quote quote = received.quote();
        NavigableMap<Long, Observation.QuoteReceived> quotes = getQuotes(quote.marketId());
        Observation.QuoteReceived first = quotes.putIfAbsent(quote.version(), received);
        if (first != null) {
            // A slot can close between two deliveries of one version.
            List<Quote.SlotPrice> firstSlots = first.quote().slots();
            findings.checkThat(
                    Promise.QUOTES,
                    firstSlots.containsAll(quote.slots()) || quote.slots().containsAll(firstSlots),
                    () -> "quote " + quote.version() + " of market '" + quote.marketId() + "' has two sets of prices");
        }
        if (quotes.size() > RETAINED_QUOTES_PER_MARKET) {
            quotes.pollFirstEntry();
        }
    }

    private void checkNamedQuote(Observation.CommandSent request, Observation.QuoteReceived named, DecodedEvent event) {
        long minimumAgeMillis = TimeUnit.NANOSECONDS.toMillis(request.nanos() - named.nanos());
        boolean isRefused = event.getType() == EventType.REFUSED;
        findings.checkThat(
                Promise.QUOTES,
                isRefused || minimumAgeMillis <= MAX_AGE_MILLIS,
                () -> request + " executed, although its quote arrived " + minimumAgeMillis + " ms before it was sent");
        if (!isRefused) {
            findings.checkThat(
                    Promise.QUOTES,
                    event.getStatus() == OrderStatus.FILLED && isWithinQuote(event, named.quote()),
                    () -> EventAudit.describeEvent(event) + " did not fill whole at the prices of " + named.quote());
        }
    }

    private static boolean isWithinQuote(DecodedEvent event, Quote quote) {
        NavigableMap<Long, Integer> pricesByStart = new TreeMap<>();
        quote.slots().forEach(slot -> pricesByStart.put(slot.startMillis(), slot.price()));
        return IntStream.range(0, event.getChangeCount()).allMatch(index -> {
            Map.Entry<Long, Integer> price = pricesByStart.floorEntry(event.getChangeStartMillis(index));
            return price != null
                    && event.getChangeAmount(index) <= (long) event.getChangeEnergyWh(index) * price.getValue();
        });
    }

    private NavigableMap<Long, Observation.QuoteReceived> getQuotes(String marketId) {
        return quotesByMarketId.computeIfAbsent(marketId, id -> new TreeMap<>());
    }
}
