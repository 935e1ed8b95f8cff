package org.gridmarket.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.List;
import org.gridmarket.core.view.Quote;
import org.gridmarket.core.view.Quote.SlotPrice;
import org.gridmarket.protocol.v1.QuoteBatch;
import org.gridmarket.protocol.v1.QuoteUpdate;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeResponse;

/** Encodes quotes for {@link QuoteUpdateDecoder}. A market's prices are encoded once, and then copied. It is not thread-safe. */
public final class QuoteEncoder {

    private static final int VALUES_PER_SLOT = QuoteUpdateDecoder.VALUES_PER_SLOT;
    private static final byte[] NO_CHANGE = new byte[0];

    private final WireWriter priceWriter = new WireWriter();
    private final WireWriter batchWriter = new WireWriter();

    /** The prices of one market's latest quote. They are updated in place, so that no object outlives a tick. */
    public static final class Prices {
        private long[] values = new long[0];
        private boolean isSet;
    }

    /** Replaces {@code prices} with {@code slots}, and returns the encoded difference. */
    public byte[] updatePrices(Prices prices, List<SlotPrice> slots) {
        if (!prices.isSet || !hasSameStarts(prices.values, slots)) {
            prices.values = new long[slots.size() * VALUES_PER_SLOT];
            prices.isSet = true;
            for (int index = 0; index < slots.size(); index++) {
                setSlot(prices.values, index * VALUES_PER_SLOT, slots.get(index));
            }
            return encodeComplete(prices);
        }
        priceWriter.clear();
        int contentOffset = priceWriter.beginNested(QuoteUpdate.SLOTS_FIELD_NUMBER);
        int previousOffset = -1;
        for (int index = 0; index < slots.size(); index++) {
            int offset = index * VALUES_PER_SLOT;
            if (setSlot(prices.values, offset, slots.get(index))) {
                writeSlot(prices.values, offset, previousOffset);
                previousOffset = offset;
            }
        }
        return previousOffset < 0 ? NO_CHANGE : finishPrices(contentOffset);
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
        priceWriter.clear();
        priceWriter.writeVarintField(QuoteUpdate.COMPLETE_FIELD_NUMBER, 1);
        int contentOffset = priceWriter.beginNested(QuoteUpdate.SLOTS_FIELD_NUMBER);
        for (int offset = 0; offset < prices.values.length; offset += VALUES_PER_SLOT) {
            writeSlot(prices.values, offset, offset - VALUES_PER_SLOT);
        }
        return finishPrices(contentOffset);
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

    private byte[] finishPrices(int contentOffset) {
        priceWriter.endNested(contentOffset);
        return Arrays.copyOf(priceWriter.getBytes(), priceWriter.getLength());
    }

    /** @param previousOffset is negative for the first slot that is listed */
    private void writeSlot(long[] values, int offset, int previousOffset) {
        for (int index = 0; index < VALUES_PER_SLOT; index++) {
            priceWriter.writeSigned(values[offset + index] - (previousOffset < 0 ? 0 : values[previousOffset + index]));
        }
    }

    /** Returns whether a price has changed. */
    private static boolean setSlot(long[] values, int offset, SlotPrice slot) {
        boolean isChanged = values[offset + 1] != slot.energyPrice()
                || values[offset + 2] != slot.importRent()
                || values[offset + 3] != slot.exportRent();
        values[offset] = slot.startMillis();
        values[offset + 1] = slot.energyPrice();
        values[offset + 2] = slot.importRent();
        values[offset + 3] = slot.exportRent();
        return isChanged;
    }

    private static boolean hasSameStarts(long[] values, List<SlotPrice> slots) {
        boolean isSame = values.length == slots.size() * VALUES_PER_SLOT;
        for (int index = 0; isSame && index < slots.size(); index++) {
            isSame = values[index * VALUES_PER_SLOT] == slots.get(index).startMillis();
        }
        return isSame;
    }
}
