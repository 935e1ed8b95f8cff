package org.gridmarket.client;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.BillingServiceGrpc;
import org.gridmarket.protocol.v1.FinalPrice;
import org.gridmarket.protocol.v1.InvoiceOwnerServiceGrpc;
import org.gridmarket.protocol.v1.ListInvoiceOwnersRequest;
import org.gridmarket.protocol.v1.PlanChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesResponse;
import org.jspecify.annotations.Nullable;

/**
 * The token's charges of a final period, each exactly once and in no particular order, from one pass over every shard's history. It
 * continues across changes of leader, moves and the expiry of events. Each read must complete before the next starts.
 */
public final class ChargeStream {
    private static final int MAX_CONCURRENT_SHARDS = 8;
    private static final int WORD_INDEX_BITS = 36;
    private static final int BATCH_SIZE = 64;

    /** A map entry with its id, and a month's sequences. */
    private static final int DEVICE_BYTES = 300;

    private final Function<ReadChargesRequest, CompletableFuture<ReadChargesResponse>> pageReader;
    private final InvoiceOwners owners;
    private final PlanChargesRequest period;
    private final long slotMillis;
    private final Queue<ReadChargesRequest> unstartedPlans;
    private final Queue<Read> reads = new ArrayDeque<>();
    private final Map<String, DeviceEntry> devicesById = new HashMap<>();
    private final List<FinalPrice> prices = new ArrayList<>();

    /** The bits of the counted event sequences, by device index and word index, apart from each device's last word. */
    private final Long2LongOpenHashMap countedWords = new Long2LongOpenHashMap();

    /** The accounts that their devices' entries no longer hold, by device id and invoice id. */
    private final Map<List<String>, Integer> formerAccountIndexes = new HashMap<>();

    private int accountCount;

    private record Read(ReadChargesRequest request, CompletableFuture<ReadChargesResponse> response) {}

    /** Holds the word and the account of a device's last event, which the next one nearly always shares. */
    private static final class DeviceEntry {
        final String deviceId;
        final LongFunction<String> prefixInvoiceIds;
        long wordKey;
        long word;

        @Nullable
        String invoiceId;

        int accountIndex;

        DeviceEntry(long index, String deviceId, LongFunction<String> prefixInvoiceIds) {
            this.deviceId = deviceId;
            this.prefixInvoiceIds = prefixInvoiceIds;
            wordKey = index << WORD_INDEX_BITS;
        }
    }

    ChargeStream(
            Function<ReadChargesRequest, CompletableFuture<ReadChargesResponse>> pageReader,
            InvoiceOwners owners,
            List<ReadChargesRequest> plans) {
        this.pageReader = pageReader;
        this.owners = owners;
        period = plans.get(0).getPeriod();
        slotMillis = plans.get(0).getSlotMillis();
        unstartedPlans = new ArrayDeque<>(plans);
    }

    /**
     * Has every shard check the slots that start in {@code [fromMillis, toMillis)}. It fails with {@link InvalidInputException} if they are
     * not final, and as {@code EXPIRED} if they are no longer retained or a forced recovery has left them incomplete.
     */
    public static CompletableFuture<ChargeStream> open(
            GridClient client, long fromMillis, long toMillis, boolean includesPrices) {
        Queries queries = client.getQueries();
        PlanChargesRequest request = PlanChargesRequest.newBuilder()
                .setFromMillis(fromMillis)
                .setToMillis(toMillis)
                .setIncludesPrices(includesPrices)
                .build();
        return queries.listFromAllShards(
                        shardId -> queries.callShard(
                                        shardId,
                                        BillingServiceGrpc.getPlanChargesMethod(),
                                        id -> request.toBuilder().setShardId(id).build())
                                .thenApply(List::of),
                        plan -> String.valueOf(plan.getPeriod().getShardId()))
                .thenCombine(
                        client.callAnyNode(
                                InvoiceOwnerServiceGrpc.getListInvoiceOwnersMethod(),
                                ListInvoiceOwnersRequest.getDefaultInstance()),
                        (plans, owners) -> new ChargeStream(
                                read -> queries.callShard(
                                        read.getPeriod().getShardId(),
                                        BillingServiceGrpc.getReadChargesMethod(),
                                        id -> read),
                                new InvoiceOwners(owners),
                                plans));
    }

    public InvoiceOwners getOwners() {
        return owners;
    }

    public long getSlotMillis() {
        return slotMillis;
    }

    /** Returns the final prices that the pages have had so far, if the stream includes them. */
    public List<FinalPrice> listPrices() {
        return List.copyOf(prices);
    }

    /** Returns the memory that the stream needs to count each event once. It grows with the devices. */
    public long estimateMemoryBytes() {
        return (long) DEVICE_BYTES * devicesById.size();
    }

    public boolean hasNextPage() {
        return !reads.isEmpty() || !unstartedPlans.isEmpty();
    }

    /** Returns the next charges, which may be none, and decodes them on {@code executor}. A failure leaves the stream incomplete. */
    public CompletableFuture<List<Charge>> readPage(Executor executor) {
        while (reads.size() < MAX_CONCURRENT_SHARDS && !unstartedPlans.isEmpty()) {
            startRead(unstartedPlans.remove());
        }
        Read read = reads.element();
        return read.response()
                .thenApplyAsync(
                        response -> {
                            reads.remove();
                            if (response.hasNext()) {
                                startRead(read.request().toBuilder()
                                        .setPosition(response.getNext())
                                        .build());
                            }
                            prices.addAll(response.getPricesList());
                            return decodeCharges(response.getEventsList());
                        },
                        executor);
    }

    private void startRead(ReadChargesRequest request) {
        reads.add(new Read(request, pageReader.apply(request)));
    }

    /** Looks up a batch's devices in a loop of their own, in which the cache misses overlap. */
    private List<Charge> decodeCharges(List<ByteString> encodings) {
        List<Charge> charges = new ArrayList<>(2 * encodings.size());
        DeviceEvent[] events = new DeviceEvent[BATCH_SIZE];
        DeviceEntry[] devices = new DeviceEntry[BATCH_SIZE];
        for (int start = 0; start < encodings.size(); start += BATCH_SIZE) {
            int count = Math.min(BATCH_SIZE, encodings.size() - start);
            for (int index = 0; index < count; index++) {
                events[index] = DecodedEvent.decode(encodings.get(start + index));
            }
            for (int index = 0; index < count; index++) {
                devices[index] = getDevice(events[index].getDeviceId());
            }
            for (int index = 0; index < count; index++) {
                if (markCounted(devices[index], events[index].getSequence())) {
                    addCharges(events[index], devices[index], charges);
                }
            }
        }
        return charges;
    }

    private DeviceEntry getDevice(String deviceId) {
        DeviceEntry device = devicesById.get(deviceId);
        if (device == null) {
            device = new DeviceEntry(devicesById.size(), deviceId, owners.findPrefixInvoiceIds(deviceId));
            devicesById.put(deviceId, device);
        }
        return device;
    }

    /** Returns whether the event is new. */
    private boolean markCounted(DeviceEntry device, long sequence) {
        long wordKey = device.wordKey >>> WORD_INDEX_BITS << WORD_INDEX_BITS | sequence / Long.SIZE;
        if (wordKey != device.wordKey) {
            countedWords.put(device.wordKey, device.word);
            device.wordKey = wordKey;
            device.word = countedWords.get(wordKey);
        }
        long oldWord = device.word;
        device.word |= 1L << (sequence % Long.SIZE);
        return device.word != oldWord;
    }

    private int getAccountIndex(DeviceEntry device, String invoiceId) {
        if (!invoiceId.equals(device.invoiceId)) {
            if (device.invoiceId != null) {
                formerAccountIndexes.put(List.of(device.deviceId, device.invoiceId), device.accountIndex);
            }
            Integer formerIndex = formerAccountIndexes.get(List.of(device.deviceId, invoiceId));
            device.accountIndex = formerIndex == null ? accountCount++ : formerIndex;
            device.invoiceId = invoiceId;
        }
        return device.accountIndex;
    }

    private void addCharges(DeviceEvent event, DeviceEntry device, List<Charge> charges) {
        String invoiceId = event.getAggregatorId().isEmpty()
                ? device.prefixInvoiceIds.apply(event.getTimeMillis())
                : event.getAggregatorId();
        for (int index = 0; index < event.getChangeCount(); index++) {
            long startMillis = event.getChangeStartMillis(index);
            if (startMillis >= period.getFromMillis() && startMillis < period.getToMillis()) {
                charges.add(new Charge(
                        invoiceId,
                        device.deviceId,
                        getAccountIndex(device, invoiceId),
                        event.getSequence(),
                        event.getOrderId(),
                        event.getChangeKind(index),
                        startMillis - startMillis % slotMillis,
                        event.getChangeEnergyWh(index),
                        event.getChangeAmount(index)));
            }
        }
    }
}
