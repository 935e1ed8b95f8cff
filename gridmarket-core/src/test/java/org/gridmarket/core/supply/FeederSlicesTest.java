package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.core.allowance.BalancingRound;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.DepthDemands;
import org.gridmarket.core.allowance.EdgeValues;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.book.Workspace;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.fixture.RecordingOutput;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.policy.FairSharePolicy;
import org.gridmarket.core.pricing.QuoteHistory;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A limit price is checked against the row's price, so that must follow every signal that moves an edge of the slice. */
class FeederSlicesTest {
    private static final int SLOT = 1;
    private static final int LOW_PRICE = 1000;
    private static final int HIGH_PRICE = 90_000;
    private static final SlotValues FLAGGED = SlotValues.ZEROS.withValue(SLOT, 1);

    private final ShardClock clock = new ShardClock();
    private final Boundary boundary =
            new Boundary(new NetworkNode("feeder", "gsp", NodeKind.FEEDER, 0, 0), 1, new Horizon(new Rules(), clock));
    private final Feeder feeder = new Feeder(
            List.of("gsp", "feeder"),
            boundary,
            new QuoteHistory(boundary),
            new Workspace(clock, new RecordingOutput()),
            FairSharePolicy::new);

    @BeforeEach
    void publishCurve() {
        boundary.getLink()
                .setCurves(new SupplyCurves(
                        SLOT, new int[] {0, 2}, new int[] {LOW_PRICE, HIGH_PRICE}, new int[] {1000, 9000}));
    }

    /** The feeder has missed the round that ended the suspension. A demand takes all its depth. */
    @Test
    void priceOfASuspendedSlotFollowsTheDemands() {
        assertThat(applyRound(FLAGGED, SlotValues.ZEROS, 0)).isEqualTo(LOW_PRICE);

        assertThat(applyRound(SlotValues.ZEROS, SlotValues.ZEROS, 1000)).isEqualTo(HIGH_PRICE);
    }

    /** The tree's import has used up the cheap tranche, which limits the slice only while the slot counts as republished. */
    @Test
    void priceFollowsTheRepublishedFlag() {
        assertThat(applyRound(SlotValues.ZEROS, SlotValues.ZEROS, 0)).isEqualTo(LOW_PRICE);

        assertThat(applyRound(SlotValues.ZEROS, FLAGGED, 0)).isEqualTo(HIGH_PRICE);
        assertThat(applyRound(SlotValues.ZEROS, SlotValues.ZEROS, 0)).isEqualTo(LOW_PRICE);
    }

    /** Signals a committed round, and returns the price of the next import. */
    private int applyRound(SlotValues suspendedSlots, SlotValues republishedSlots, long demandWh) {
        DepthDemands demands = new DepthDemands(SlotValues.ZEROS.withValue(SLOT, demandWh), SlotValues.ZEROS);
        BalancingRound round = new BalancingRound(
                0,
                false,
                SlotValues.ZEROS,
                SlotValues.ZEROS,
                republishedSlots,
                SlotValues.ZEROS.withValue(SLOT, 2000),
                suspendedSlots,
                demands,
                0);
        boundary.getLink()
                .setSliceSignal(new SliceSignal(
                        SupplyCurves.WHOLE_SHARE / 2, round, SlotValues.ZEROS, EdgeValues.ZEROS, false));
        feeder.applySupply(Boundary.PriceListener.NONE);
        return boundary.getEnergyPrice(Horizon.toRow(SLOT, Direction.IMPORT));
    }
}
