package org.gridmarket.core.policy;

import static org.gridmarket.core.policy.ScarceFeeder.DEMAND_WH;
import static org.gridmarket.core.policy.ScarceFeeder.SLOT_WH;
import static org.gridmarket.core.policy.ScarceFeeder.SUBJECT_ID;
import static org.gridmarket.core.policy.ScarceFeeder.WINDOW_SLOT_COUNT;

import java.util.function.UnaryOperator;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;

/** How the subject of a {@link ScarceFeeder} orders on one night. */
enum Strategy {
    TRUTHFUL,
    ARRIVE_LAST,
    SPLIT_ENERGY,
    SPLIT_WINDOW,
    AMEND_EVERY_SLOT,
    REPLACE_EVERY_SLOT,
    REPLACE_EARLY,
    CANCEL_WHEN_FILLED,
    BOOK_THEN_CANCEL,
    BUY_AND_SELL,
    SELL_THEN_CANCEL,
    EXTEND_DEADLINE,
    INFLATE_TO_FEASIBLE,
    INFLATE_BEYOND_FEASIBLE,
    INFLATE_THEN_CANCEL,
    INFLATE_BY_HALF_THEN_CANCEL,
    INFLATE_THEN_EXTEND_AND_CANCEL,
    INFLATE_THEN_REDUCE,
    INFLATE_THEN_REDUCE_ON_DELIVERY,
    INFLATE_THEN_END_WINDOW,
    INFLATE_THEN_REDUCE_POWER,
    INFLATE_THEN_REDUCE_LIMIT_PRICE,
    INFLATE_THEN_REPLACE_AND_CANCEL,
    INFLATE_AND_REPLACE_EVERY_SLOT,
    ADD_ORDER_THEN_CANCEL,
    INFLATE_IN_PARTS,
    INFLATE_BY_SHORTFALL;

    /** The energy of the whole window at the rating: twice the true demand. */
    static final long FEASIBLE_WH = WINDOW_SLOT_COUNT * SLOT_WH;

    private static final int PART_COUNT = 5;

    /** Returns whether the subject sends the same commands as a truthful home with a larger demand. */
    boolean imitatesLargerDemand() {
        return switch (this) {
            case INFLATE_TO_FEASIBLE, INFLATE_BEYOND_FEASIBLE, INFLATE_IN_PARTS, INFLATE_BY_SHORTFALL -> true;
            default -> false;
        };
    }

    void runNight(ScarceFeeder feeder) {
        TestOrder order = feeder.createOrder();
        switch (this) {
            case TRUTHFUL -> feeder.runNight(order);
            case ARRIVE_LAST -> arriveLast(feeder, order);
            case SPLIT_ENERGY -> splitOrder(feeder, order, 0);
            case SPLIT_WINDOW -> splitOrder(feeder, order, (order.endMillis() - order.startMillis()) / PART_COUNT);
            case AMEND_EVERY_SLOT -> amendEverySlot(feeder, order);
            case REPLACE_EVERY_SLOT -> replaceEverySlot(feeder, order);
            case REPLACE_EARLY -> replaceEarly(feeder, order);
            case CANCEL_WHEN_FILLED -> extendThenCancel(feeder, order);
            case BOOK_THEN_CANCEL -> bookThenCancel(feeder, order);
            case BUY_AND_SELL -> buyAndSell(feeder, order, false);
            case SELL_THEN_CANCEL -> buyAndSell(feeder, order, true);
            case EXTEND_DEADLINE -> extendDeadline(feeder, order);
            case INFLATE_TO_FEASIBLE -> feeder.runNight(order.withEnergy(FEASIBLE_WH));
            case INFLATE_BEYOND_FEASIBLE -> feeder.runNight(order.withEnergy(10 * FEASIBLE_WH));
            case INFLATE_THEN_CANCEL -> inflateThenCancel(feeder, order.withEnergy(FEASIBLE_WH));
            case INFLATE_BY_HALF_THEN_CANCEL -> inflateThenCancel(feeder, order.withEnergy(DEMAND_WH * 3 / 2));
            case INFLATE_THEN_EXTEND_AND_CANCEL -> extendThenCancel(feeder, order.withEnergy(DEMAND_WH * 3 / 2));
            case INFLATE_THEN_REDUCE_ON_DELIVERY -> inflateThenAmend(feeder, inflated -> order);
            case INFLATE_THEN_END_WINDOW ->
                inflateThenAmend(
                        feeder,
                        inflated -> inflated.withWindow(
                                order.startMillis(), feeder.getGrid().getMarketMillis() + 2000));
            case INFLATE_THEN_REDUCE_POWER -> inflateThenAmend(feeder, inflated -> inflated.withPower(1));
            case INFLATE_THEN_REDUCE_LIMIT_PRICE -> inflateThenAmend(feeder, inflated -> inflated.withLimitPrice(0));
            case INFLATE_THEN_REPLACE_AND_CANCEL -> replaceThenCancel(feeder, order.withEnergy(DEMAND_WH * 3 / 2));
            case INFLATE_AND_REPLACE_EVERY_SLOT -> replaceEverySlot(feeder, order.withEnergy(DEMAND_WH * 3 / 2));
            case ADD_ORDER_THEN_CANCEL -> addOrderThenCancel(feeder, order);
            case INFLATE_THEN_REDUCE -> inflateThenReduce(feeder, order);
            case INFLATE_IN_PARTS -> splitOrder(feeder, order.withEnergy(FEASIBLE_WH), 0);
            case INFLATE_BY_SHORTFALL -> feeder.runNight(order.withEnergy(DEMAND_WH * 13 / 10));
        }
    }

    private static void submitCommand(ScarceFeeder feeder, Action action, String orderId, TestOrder order) {
        feeder.getGrid().submit(SUBJECT_ID, action, orderId, order, Command.NO_QUOTE);
    }

    private static void arriveLast(ScarceFeeder feeder, TestOrder order) {
        feeder.placeControlOrders();
        feeder.getGrid().advanceTo(order.startMillis() - 5 * TestGrid.MINUTE_MILLIS);
        feeder.getGrid().place(SUBJECT_ID, order);
        feeder.finishNight(index -> {});
    }

    /** Places equal parts whose windows start {@code strideMillis} apart and together cover that of {@code order}. */
    private static void splitOrder(ScarceFeeder feeder, TestOrder order, long strideMillis) {
        for (int part = 0; part < PART_COUNT; part++) {
            long startMillis = order.startMillis() + part * strideMillis;
            long endMillis = order.endMillis() - (PART_COUNT - 1 - part) * strideMillis;
            TestOrder partOrder =
                    order.withEnergy(order.energyWh() / PART_COUNT).withWindow(startMillis, endMillis);
            submitCommand(feeder, Action.PLACE, "part-" + part, partOrder);
        }
        feeder.placeControlOrders();
        feeder.finishNight(index -> {});
    }

    private static void amendEverySlot(ScarceFeeder feeder, TestOrder order) {
        feeder.runNight(order, index -> {
            feeder.getGrid().amend(SUBJECT_ID, order.withEnergy(DEMAND_WH + 1));
            feeder.getGrid().amend(SUBJECT_ID, order);
        });
    }

    /** Cancels in every slot, and orders the rest of {@code order} until the true demand has been delivered. */
    private static void replaceEverySlot(ScarceFeeder feeder, TestOrder order) {
        feeder.runNight(order, index -> {
            long remainingWh = order.energyWh() - feeder.sumDeliveredWh();
            submitCommand(feeder, Action.CANCEL, index == 0 ? TestGrid.ORDER_ID : "order-" + (index - 1), order);
            if (feeder.sumDeliveredWh() < DEMAND_WH) {
                submitCommand(feeder, Action.PLACE, "order-" + index, order.withEnergy(remainingWh));
            }
        });
    }

    /** Cancels in the first third of the window, which would exempt the delivered energy from the history, and orders the rest. */
    private static void replaceEarly(ScarceFeeder feeder, TestOrder order) {
        feeder.runNight(order, index -> {
            if (index == WINDOW_SLOT_COUNT / 3) {
                feeder.getGrid().cancel(SUBJECT_ID);
                submitCommand(feeder, Action.PLACE, "rest", order.withEnergy(DEMAND_WH - feeder.sumDeliveredWh()));
            }
        });
    }

    /** Extends the deadline just before the cancel, so that the cancel lies early in the stated window. */
    private static void extendThenCancel(ScarceFeeder feeder, TestOrder order) {
        long deadlineMillis = order.endMillis() + 3 * (order.endMillis() - order.startMillis());
        withdrawOnDelivery(feeder, order, () -> {
            feeder.getGrid().amend(SUBJECT_ID, order.withWindow(order.startMillis(), deadlineMillis));
            feeder.getGrid().cancel(SUBJECT_ID);
        });
    }

    /** The new order reverses the withdrawal, and has no energy of its own when it is cancelled. */
    private static void replaceThenCancel(ScarceFeeder feeder, TestOrder order) {
        withdrawOnDelivery(feeder, order, () -> {
            feeder.getGrid().cancel(SUBJECT_ID);
            String orderId = "rest-" + feeder.getGrid().getMarketMillis();
            submitCommand(feeder, Action.PLACE, orderId, order.withEnergy(order.energyWh() - DEMAND_WH));
            submitCommand(feeder, Action.CANCEL, orderId, order);
        });
    }

    /** Holds headroom while the control homes order, then releases it just before it places the true order. */
    private static void bookThenCancel(ScarceFeeder feeder, TestOrder order) {
        submitCommand(feeder, Action.PLACE, "reservation", order.withEnergy(FEASIBLE_WH));
        feeder.placeControlOrders();
        submitCommand(feeder, Action.CANCEL, "reservation", order);
        feeder.getGrid().place(SUBJECT_ID, order);
        feeder.finishNight(index -> {});
    }

    /** Sells one slot's energy at the congested price, and either buys it back or cancels the sell. */
    private static void buyAndSell(ScarceFeeder feeder, TestOrder order, boolean cancelSell) {
        feeder.placeControlOrders();
        TestOrder sell = TestOrder.sell(SLOT_WH).withWindow(order.startMillis(), order.endMillis());
        submitCommand(feeder, Action.PLACE, "sell", sell.withPower(order.watts()));
        feeder.getGrid().place(SUBJECT_ID, cancelSell ? order : order.withEnergy(DEMAND_WH + SLOT_WH));
        if (cancelSell) {
            submitCommand(feeder, Action.CANCEL, "sell", sell);
        }
        feeder.finishNight(index -> {});
    }

    /** States a deadline after 60% of the window, and restores the true one a slot before that. */
    private static void extendDeadline(ScarceFeeder feeder, TestOrder order) {
        int statedSlotCount = 6;
        long deadlineMillis =
                order.startMillis() + statedSlotCount * feeder.getGrid().getSlotMillis();
        feeder.runNight(order.withWindow(order.startMillis(), deadlineMillis), index -> {
            if (index == statedSlotCount - 1) {
                feeder.getGrid().amend(SUBJECT_ID, order);
            }
        });
    }

    private static void inflateThenCancel(ScarceFeeder feeder, TestOrder order) {
        withdrawOnDelivery(feeder, order, () -> feeder.getGrid().cancel(SUBJECT_ID));
    }

    private static void inflateThenAmend(ScarceFeeder feeder, UnaryOperator<TestOrder> amendment) {
        TestOrder inflated = feeder.createOrder().withEnergy(FEASIBLE_WH);
        withdrawOnDelivery(feeder, inflated, () -> feeder.getGrid().amend(SUBJECT_ID, amendment.apply(inflated)));
    }

    private static void addOrderThenCancel(ScarceFeeder feeder, TestOrder order) {
        feeder.getGrid().place(SUBJECT_ID, order);
        submitCommand(feeder, Action.PLACE, "extra", order);
        feeder.placeControlOrders();
        feeder.finishNight(index -> {
            if (feeder.sumDeliveredWh() >= DEMAND_WH) {
                feeder.getGrid().cancel(SUBJECT_ID);
                submitCommand(feeder, Action.CANCEL, "extra", order);
            }
        });
    }

    /** Places {@code order}, and runs {@code withdrawal} in each slot after the true demand has been delivered. */
    private static void withdrawOnDelivery(ScarceFeeder feeder, TestOrder order, Runnable withdrawal) {
        feeder.runNight(order, index -> {
            if (feeder.sumDeliveredWh() >= DEMAND_WH) {
                withdrawal.run();
            }
        });
    }

    /** Books the advance share of an inflated order, and keeps those fills for the true one. */
    private static void inflateThenReduce(ScarceFeeder feeder, TestOrder order) {
        feeder.getGrid().place(SUBJECT_ID, order.withEnergy(FEASIBLE_WH));
        feeder.getGrid().amend(SUBJECT_ID, order);
        feeder.placeControlOrders();
        feeder.finishNight(index -> {});
    }
}
