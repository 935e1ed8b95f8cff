package org.gridmarket.shard.handoff;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.control.ImportReceipt;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.ReceiptSelection;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.LedgerRows;

/**
 * The state in which markets arrived on a shard. From it, a source that loses the departure in a forced recovery learns which
 * events it lacks, and settles the trades that it has lost.
 */
public final class ImportReceipts {
    /** Half the size limit of a log entry. */
    private static final int MAX_LEDGER_BYTES = 8 << 20;

    private final List<ImportReceipt> receipts;

    ImportReceipts(HandoffState state) {
        receipts = new ArrayList<>(state.getImportReceiptsList());
    }

    /** Returns {@code receipts} without the ledger rows that exceed the size of one message. */
    public static List<ImportReceipt> limitSize(List<ImportReceipt> receipts) {
        List<ImportReceipt> limited = new ArrayList<>();
        long byteCount = 0;
        for (ImportReceipt receipt : receipts) {
            byteCount += receipt.getLedgerRows().size();
            limited.add(byteCount <= MAX_LEDGER_BYTES ? receipt : omitRows(receipt));
        }
        return limited;
    }

    private static ByteString encodeRows(List<SettlementRow> rows) {
        LedgerRows.Builder encoded = LedgerRows.newBuilder();
        rows.forEach(row -> encoded.addRows(MarketViewCodec.encode(row)));
        return encoded.build().toByteString();
    }

    static List<ViewProto.SettlementRow> parseRows(ImportReceipt receipt) {
        try {
            return LedgerRows.parseFrom(receipt.getLedgerRows()).getRowsList();
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException(
                    "the receipt of move " + receipt.getArrival().getMoveId() + " is malformed", exception);
        }
    }

    public List<ImportReceipt> listReceipts() {
        return List.copyOf(receipts);
    }

    /** Returns the selected receipts, with their rows from {@code selection}'s first slot on. */
    public List<ImportReceipt> selectReceipts(ReceiptSelection selection, ShardQueries queries) {
        return limitSize(receipts.stream()
                .filter(receipt -> receipt.getArrival().getSourceShardId() == selection.getSourceShardId()
                        && receipt.getArrival().getMoveId() > selection.getAfterMoveId())
                .map(receipt -> addClosedRows(receipt, selection.getFromMillis(), queries))
                .toList());
    }

    void addReceipt(ImportReceipt receipt) {
        receipts.add(receipt);
    }

    void discardReceipts(List<MarketCopy> arrivals) {
        Set<MarketCopy> discarded = Set.copyOf(arrivals);
        receipts.removeIf(receipt -> discarded.contains(receipt.getArrival()));
    }

    long countBytes() {
        return receipts.stream().mapToLong(ImportReceipt::getSerializedSize).sum();
    }

    /** The slots that closed before the move are final, so the running market's ledger has their rows for its retention period. */
    private static ImportReceipt addClosedRows(ImportReceipt receipt, long fromMillis, ShardQueries queries) {
        if (fromMillis >= receipt.getFromMillis()) {
            return receipt;
        }
        String marketId = receipt.getArrival().getMarketId();
        long retentionMillis = TimeUnit.DAYS.toMillis(queries.getParameters().get(Parameter.SETTLEMENT_RETENTION_DAYS));
        if (fromMillis < queries.getMarketMillis() - retentionMillis
                || !queries.listMarketIds().contains(marketId)) {
            return omitRows(receipt);
        }
        ByteString closedRows = encodeRows(queries.listLedgerRows(marketId, fromMillis, receipt.getFromMillis()));
        return receipt.toBuilder()
                .setFromMillis(fromMillis)
                .setLedgerRows(closedRows.concat(receipt.getLedgerRows()))
                .build();
    }

    private static ImportReceipt omitRows(ImportReceipt receipt) {
        return receipt.toBuilder().clearLedgerRows().clearFromMillis().build();
    }
}
