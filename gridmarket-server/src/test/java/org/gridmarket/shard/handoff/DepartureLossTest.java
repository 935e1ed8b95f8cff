package org.gridmarket.shard.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.gridmarket.protocol.control.ImportReceipt;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.junit.jupiter.api.Test;

/** The market's ledger got a supplier's correction, which has no event, and the market then left. */
class DepartureLossTest {
    private static final MarketCopy BEFORE = MarketCopy.newBuilder()
            .setMarketId("feeder")
            .setMoveId(1)
            .setArrivalLedgerHash(10)
            .build();
    private static final ImportReceipt RECEIPT = ImportReceipt.newBuilder()
            .setPreviousArrival(BEFORE)
            .setArrival(BEFORE.toBuilder().setMoveId(2).setArrivalLedgerHash(11))
            .build();

    @Test
    void correctionWithoutLedgerRowsIsALostPosting() {
        RecoveryPlan plan = RecoveryPlan.newBuilder().addImportReceipts(RECEIPT).build();

        assertThat(DepartureLoss.ofHeldMarket(plan, BEFORE)).isEqualTo(new DepartureLoss(false, true, null));
        assertThat(DepartureLoss.ofAbsentMarket(plan, "feeder")).isEqualTo(new DepartureLoss(false, true, null));
    }

    @Test
    void ledgerRowsAreSettledEvenIfNoEventIsLost() {
        RecoveryPlan plan = RecoveryPlan.newBuilder()
                .addImportReceipts(RECEIPT.toBuilder().setLedgerRows(ByteString.EMPTY))
                .build();

        assertThat(DepartureLoss.ofHeldMarket(plan, BEFORE)).isEqualTo(new DepartureLoss(false, false, List.of()));
    }
}
