package org.gridmarket.core.market;

import java.util.Objects;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.allowance.RetirementPhase;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.order.CauseKind;

/** Applies the operations that change the network itself. */
final class NetworkChanges {
    private NetworkChanges() {}

    static void applyChange(MarketRegistry markets, Market market, Operation.NetworkChange change) {
        if (change instanceof Operation.SetRating rating) {
            requireActive(market);
            setRating(market, rating);
        } else if (!market.getAllowanceState().isRetired()) {
            checkRetirement(markets, market, (Operation.RetireMarket) change);
            retireMarket(market, (Operation.RetireMarket) change);
        }
    }

    static void requireActive(Market market) {
        if (market.getAllowanceState().isRetired()) {
            throw new InvalidInputException("market '" + market.getNode().id() + "' is retired");
        }
    }

    private static void setRating(Market market, Operation.SetRating rating) {
        DeviceBound bound = rating.applyTo(market.getNode().deviceBound());
        if (!bound.equals(market.getNode().deviceBound())) {
            DeviceRegistry.checkNewBound(market, bound);
            market.getAllowanceState().getCapacity().setDeviceBound(bound);
        }
        for (Direction direction : Direction.BOTH) {
            if (rating.getWatts(direction) != ScheduledLimit.UNCHANGED) {
                market.getAllowanceState().getCapacity().setRating(direction, rating.getWatts(direction));
            }
        }
        market.applyLimitChange();
    }

    /** The market stays in its tree, in an outage without an end, until {@link RetiredFeeders} detaches it. */
    private static void retireMarket(Market market, Operation.RetireMarket retirement) {
        market.prepareForChange();
        setRating(market, retirement.toRating());
        if (market.getAllocator() instanceof Feeder feeder) {
            for (int device : feeder.getDevices().streamRows().toArray()) {
                if (!feeder.getDevices().isRemoved(device)) {
                    // Its owner may have removed it once before.
                    feeder.getDeviceChanges().setRemovedByOwner(device, false);
                }
                feeder.getEnrolment().setRemoved(device, true);
            }
        }
        market.getAllowanceState()
                .getLink()
                .setOutgoingHeader(Summary.Header.RETIRED, RetirementPhase.RETIRED.ordinal());
        market.retirementMillis =
                market.getAllowanceState().getHorizon().getClock().getMarketMillis();
        market.getAllowanceState().getCapacity().clearBaseLoad();
        market.applyForecastChange(CauseKind.BASE_LOAD);
    }

    private static void checkRetirement(MarketRegistry markets, Market market, Operation.RetireMarket retirement) {
        if (market.getSwitches().hasReservations()
                || markets.getSwitchPlacement().isInSwitch(retirement.marketId())) {
            throw new InvalidInputException(
                    "market '" + retirement.marketId() + "' takes part in a switch; confirm or abandon that first");
        }
        for (String childId : market.listChildIds()) {
            if (Objects.requireNonNull(market.findLink(childId)).getIncomingHeader(Summary.Header.RETIRED) == 0) {
                throw new InvalidInputException("market '" + retirement.marketId() + "' has the child '" + childId
                        + "'; retire that first, and wait until the change is effective");
            }
        }
        if (market.getAllocator() instanceof Feeder feeder
                && feeder.getEnrolment().getLiveOrderCount() > 0
                && !retirement.cancelOrders()) {
            throw new InvalidInputException("feeder '" + retirement.marketId() + "' has "
                    + feeder.getEnrolment().getLiveOrderCount()
                    + " live orders; to cancel them, send cancelOrders (--cancel-orders)");
        }
    }
}
