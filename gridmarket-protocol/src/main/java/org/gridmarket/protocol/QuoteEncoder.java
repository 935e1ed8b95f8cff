package org.gridmarket.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.gridmarket.core.view.Quote;
import org.gridmarket.core.view.Quote.SlotPrice;
import org.gridmarket.protocol.v1.QuoteBatch;
import org.gridmarket.protocol.v1.QuoteUpdate;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeResponse;
import org.jspecify.annotations.Nullable;

/** Encodes quotes for {@link QuoteUpdateDecoder}. A market's prices are encoded once, and then copied. It is not thread-safe. */
public final class QuoteEncoder {

    private static final byte[] NO_CHANGE = new byte[0];

    private final WireWriter priceWriter = new WireWriter();
    private final WireWriter batchWriter = new WireWriter();

    /** The prices that were last encoded for one market. */
    public static final class Prices {
        private @Nullable List<SlotPrice> slots;
    }

    /** Replaces {@code prices} with the immutable {@code slots}, and returns the encoded difference. */
    @SuppressWarnings("ReferenceEquality") // A market returns the same list while its prices are unchanged.
    public byte[] updatePrices(Prices prices, List<SlotPrice> slots) {
        List<SlotPrice> lastSlots = prices.slots;
        prices.slots = slots;
        if (slots == lastSlots) {
            return NO_CHANGE;
        }
        return encodeSlots(slots, lastSlots != null && hasSameStarts(lastSlots, slots) ? lastSlots : null);
    }

    /** As {@link #updatePrices}, for a stream that shares no bytes with another. */
    public QuoteUpdate createUpdate(Prices prices, Quote quote, long ageMillis) {
        try {
            return QuoteUpdate.newBuilder()
                    .mergeFrom(updatePrices(prices, quote.slots()))
                    .setMarketId(quote.marketId())
                    .setVersion(quote.version())
                    .setAgeMillis(ageMillis)
                    .setBoundaryAgeMillis(quote.boundaryAgeMillis())
                    .build();
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("cannot parse the encoded prices of market " + quote.marketId(), exception);
        }
    }

    /** Returns every slot of {@code prices}, encoded for a subscriber that lacks the previous quote. */
    public byte[] encodeComplete(Prices prices) {
        return encodeSlots(Objects.requireNonNull(prices.slots), null);
    }

    /** Adds an update to the batch. {@code encodedPrices} is a result of {@link #updatePrices} or {@link #encodeComplete}. */
    public void addUpdate(String marketId, long version, long ageMillis, long boundaryAgeMillis, byte[] encodedPrices) {
        int contentOffset = batchWriter.beginNested(QuoteBatch.UPDATES_FIELD_NUMBER);
        batchWriter.writeStringField(QuoteUpdate.MARKET_ID_FIELD_NUMBER, marketId);
        batchWriter.writeVarintField(QuoteUpdate.VERSION_FIELD_NUMBER, version);
        batchWriter.writeVarintField(QuoteUpdate.AGE_MILLIS_FIELD_NUMBER, ageMillis);
        batchWriter.writeVarintField(QuoteUpdate.BOUNDARY_AGE_MILLIS_FIELD_NUMBER, boundaryAgeMillis);
        batchWriter.writeEncodedFields(encodedPrices);
        batchWriter.endNested(contentOffset);
    }

    /** Returns a {@link TradeResponse} whose one item has the added updates, and starts an empty batch. */
    public ByteString finishResponse(boolean hasAbsentMarket) {
        batchWriter.writeVarintField(QuoteBatch.HAS_ABSENT_MARKET_FIELD_NUMBER, hasAbsentMarket ? 1 : 0);
        WireWriter response = new WireWriter();
        int itemOffset = response.beginNested(TradeResponse.ITEMS_FIELD_NUMBER);
        response.writeBytesField(TradeItem.QUOTES_FIELD_NUMBER, batchWriter.getBytes(), 0, batchWriter.getLength());
        response.endNested(itemOffset);
        batchWriter.clear();
        return response.toByteString();
    }

    /** Encodes the slots that differ from {@code lastSlots}, or all if that is null. */
    private byte[] encodeSlots(List<SlotPrice> slots, @Nullable List<SlotPrice> lastSlots) {
        priceWriter.clear();
        priceWriter.writeVarintField(QuoteUpdate.COMPLETE_FIELD_NUMBER, lastSlots == null ? 1 : 0);
        int contentOffset = priceWriter.beginNested(QuoteUpdate.SLOTS_FIELD_NUMBER);
        SlotPrice previous = QuoteUpdateDecoder.ZERO;
        for (int index = 0; index < slots.size(); index++) {
            SlotPrice slot = slots.get(index);
            if (lastSlots == null || !slot.equals(lastSlots.get(index))) {
                priceWriter.writeSigned(slot.startMillis() - previous.startMillis());
                priceWriter.writeSigned((long) slot.energyPrice() - previous.energyPrice());
                priceWriter.writeSigned((long) slot.importRent() - previous.importRent());
                priceWriter.writeSigned((long) slot.exportRent() - previous.exportRent());
                previous = slot;
            }
        }
        priceWriter.endNested(contentOffset);
        return Arrays.copyOf(priceWriter.getBytes(), priceWriter.getLength());
    }

    private static boolean hasSameStarts(List<SlotPrice> first, List<SlotPrice> second) {
        boolean isSame = first.size() == second.size();
        for (int index = 0; isSame && index < first.size(); index++) {
            isSame = first.get(index).startMillis() == second.get(index).startMillis();
        }
        return isSame;
    }
}
