package org.gridmarket.client;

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

/**
 * The token's charges of a final period, each exactly once and in no particular order, from one pass over every shard's history. It
 * continues across changes of leader, moves and the expiry of events. Each read must complete before the next starts.
 */
public final class ChargeStream {
    private static final int MAX_CONCURRENT_SHARDS = 8;
    private static final int WORD_INDEX_BITS = 36;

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

    /** The bits of the counted event sequences, by device index and word index. */
    private final Long2LongOpenHashMap countedWords = new Long2LongOpenHashMap();

    private record Read(ReadChargesRequest request, CompletableFuture<ReadChargesResponse> response) {}

    private record DeviceEntry(long index, String deviceId, String prefixInvoiceId) {}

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
                            List<Charge> charges = new ArrayList<>();
                            response.getEventsList().forEach(event -> addCharges(DecodedEvent.decode(event), charges));
                            return charges;
                        },
                        executor);
    }

    private void startRead(ReadChargesRequest request) {
        reads.add(new Read(request, pageReader.apply(request)));
    }

    private void addCharges(DeviceEvent event, List<Charge> charges) {
        DeviceEntry device = devicesById.computeIfAbsent(
                event.getDeviceId(), id -> new DeviceEntry(devicesById.size(), id, owners.findPrefixInvoiceId(id)));
        long wordKey = device.index() << WORD_INDEX_BITS | event.getSequence() / Long.SIZE;
        long bit = 1L << (event.getSequence() % Long.SIZE);
        if ((countedWords.put(wordKey, countedWords.get(wordKey) | bit) & bit) != 0) {
            return;
        }
        for (int index = 0; index < event.getChangeCount(); index++) {
            long startMillis = event.getChangeStartMillis(index);
            if (startMillis >= period.getFromMillis() && startMillis < period.getToMillis()) {
                charges.add(new Charge(
                        event.getAggregatorId().isEmpty() ? device.prefixInvoiceId() : event.getAggregatorId(),
                        device.deviceId(),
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
