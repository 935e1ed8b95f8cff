package org.gridmarket.core.market;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.book.ScratchBuffers;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.time.TickPace;

/** What the markets of one shard share: clock, rules, scratch space, output and the running snapshot. */
final class ShardContext {
    final ShardClock clock = new ShardClock();
    final TickPace pace = new TickPace();
    final Rules rules = new Rules();
    final ScratchBuffers scratch;
    final ShardOutput output;

    /** The markets with relief work. It is empty between inputs. */
    private final ObjectLinkedOpenHashSet<Market> reliefQueue = new ObjectLinkedOpenHashSet<>();

    private Codec writer = Codec.createWriter();

    /** The last snapshot's writer. Once promoted, its buffer stays until a full collection anyway, so the next snapshot reuses it. */
    private WeakReference<Codec> snapshotWriter = new WeakReference<>(null);

    private Consumer<ByteBuffer> snapshotSink = chunk -> {};

    /** The memory that forecasts, supply and limits have added in this process. No output depends on it, and no snapshot holds it. */
    long admittedForecastBytes;

    /** The visits of feeders in this process. No output depends on it, and no snapshot holds it. */
    long feederVisitCount;

    ShardContext(ShardOutput output) {
        this.output = output;
        scratch = new ScratchBuffers(clock, output);
    }

    void send(String senderId, String recipientId, Update update) {
        output.onMessage(new MarketMessage(senderId, recipientId, update.encode(writer), update.isDeferrable()));
    }

    void scheduleRelief(Market market) {
        reliefQueue.add(market);
    }

    void cancelRelief(Market market) {
        reliefQueue.remove(market);
    }

    /** Leaves the scheduled relief to the next tick, which finds it in the markets' state. */
    void deferScheduledRelief() {
        reliefQueue.clear();
    }

    /** Must end each input that can schedule relief. A round between markets of this shard completes within the call. */
    void runScheduledRelief() {
        while (!reliefQueue.isEmpty()) {
            reliefQueue.removeFirst().advanceRelief();
        }
    }

    /** Writes the header of a snapshot to {@code sink}, which also receives the markets. */
    void startSnapshot(Consumer<ByteBuffer> sink, Consumer<Codec> headerWriter) {
        snapshotSink = sink;
        writer = Objects.requireNonNullElse(snapshotWriter.get(), writer);
        snapshotWriter = new WeakReference<>(writer);
        headerWriter.accept(writer);
        sink.accept(writer.drain());
    }

    /** Frees the writer's buffer, which has grown to the size of the largest market. */
    void finishSnapshot() {
        writer = Codec.createWriter();
    }

    void writeToSnapshot(Market market) {
        market.snapshotPending = false;
        market.write(writer);
        snapshotSink.accept(writer.drain());
    }
}
