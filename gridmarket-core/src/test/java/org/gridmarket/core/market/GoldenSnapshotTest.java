package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.RecordingOutput;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.api.Test;

/**
 * Guards the stored format with a snapshot of format version 1, which is never regenerated: a class whose layout changes
 * keeps reading the old one by {@link Codec#hasFieldsOf}. To regenerate the digest of the rules:
 *
 * <pre>
 * mvn -pl gridmarket-core -am test -Dtest=GoldenSnapshotTest -DregenerateGolden=true
 * </pre>
 */
class GoldenSnapshotTest {
    /** The gzip of the chunks, each after its length as a big-endian int. */
    private static final Path FILE = Path.of("src/test/resources/snapshot-format-1.bin.gz");

    /** Written by {@code 55f484b}: the root "feeder" has sold 3,500 of the 4,000 Wh at 5,000 in slot 1. The next price is 100,000. */
    private static final Path ROOT_FEEDER_FILE = Path.of("src/test/resources/root-feeder-format-2.bin.gz");

    private static final Path DIGEST_FILE = Path.of("src/test/resources/rules-digest.txt");

    @Test
    void snapshotOfFormatVersionOneRestoresAndContinues() throws IOException {
        RecordingOutput output = new RecordingOutput();
        MarketShard shard = MarketShard.restore(readChunks(FILE), output);
        ShardQueries queries = shard.getQueries();

        assertThat(queries.listMarketIds()).containsExactly("gsp", "substation", "left", "right");
        assertThat(queries.listSettlement(0, toSlotMillis(1)))
                .containsExactly(new SettlementRow(START_MILLIS, "left", new Money(50_000_000, 0, 50_000_000, 0)));
        assertThat(queries.findDevice("a").orders())
                .flatExtracting(DeviceDetail.Order::schedule)
                .containsExactly(new DeviceDetail.Fill(toSlotMillis(2), toSlotMillis(3), 20_000, 100_000_000));
        assertThat(queries.findExplanation("a", TestGrid.ORDER_ID).homeShortfallPpm())
                .isPositive();

        shard.advanceClock(2, toSlotMillis(1), 0);
        shard.execute(new Command("a", 3, Action.CANCEL, TestGrid.ORDER_ID, null, Command.NO_QUOTE));
        for (long millis = 0; millis < 5000; millis += MarketShard.TICK_MILLIS) {
            shard.advanceClock(2, toSlotMillis(1), millis);
            shard.tick();
        }
        Map<String, Long> releasedWhByDeviceId = output.drainOutputs().stream()
                .map(RecordedEvent.class::cast)
                .collect(Collectors.toMap(RecordedEvent::deviceId, RecordedEvent::sumEnergyWh, Long::sum));
        assertThat(releasedWhByDeviceId).isEqualTo(Map.of("a", -10_000L, "c", 5000L));
    }

    @Test
    void rootFeederOfFormatVersionTwoPaysTheSupplierFromItsStoredImport() throws IOException {
        MarketShard shard = MarketShard.restore(readChunks(ROOT_FEEDER_FILE), new RecordingOutput());
        shard.advanceClock(2, START_MILLIS, 0);
        shard.tick();
        shard.execute(new Command(
                "b", 1, Action.PLACE, TestGrid.ORDER_ID, TestOrder.buy(1000).toTerms(), Command.NO_QUOTE));

        long cost = 4000L * 5000 + 500L * 100_000;
        assertThat(shard.getQueries().listSettlement(0, toSlotMillis(2)))
                .containsExactly(new SettlementRow(toSlotMillis(1), "feeder", new Money(cost, 0, cost, 0)));
    }

    /** A log stores inputs, so a replica with other behaviour would recompute other fills from it. */
    @Test
    void behaviourChangesOnlyWithRulesVersion() throws Exception {
        String actual = RulesDigest.computeDigest();
        if (Boolean.getBoolean("regenerateGolden")) {
            Files.writeString(DIGEST_FILE, actual);
        }

        assertThat(actual)
                .as(
                        "digest of the engine's outputs; raise MarketShard.RULES_VERSION if a release has this version, then regenerate")
                .isEqualTo(Files.readString(DIGEST_FILE));
    }

    static List<ByteBuffer> readChunks(Path file) throws IOException {
        try (InputStream stream = new GZIPInputStream(Files.newInputStream(file))) {
            return Snapshots.splitChunks(stream.readAllBytes());
        }
    }
}
