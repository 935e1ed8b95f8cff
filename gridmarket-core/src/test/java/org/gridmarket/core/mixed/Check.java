package org.gridmarket.core.mixed;

/** A promise that the simulation checks. */
enum Check {
    /** On a healthy network, an abandoned switch ends, and any other is reserved unless a later change overloads the old path. */
    SWITCH,
    /** A feeder's own change restricts its fills at once. */
    SALES_RESTRICTED,
    /** Only a slot whose capacity has fallen, or in which a removed device had fills, has curtailments. */
    FIRMNESS,
    /** A curtailment names a market above its device, and a kind of change that this market has had. An expiry for no headroom names such a market too. */
    CAUSE,
    /** On an idle network, a device lists each order that has not ended, with the terms and the schedule of its events. */
    LIVE_ORDERS,

    /** A removed device gets no fill, and on an idle network holds none. */
    REMOVAL,
    /** On an idle network, no device holds more than its rating. */
    RATING,
    /** Once every slot has ended, each device has the owner and ratings that it was last given. */
    OWNER,
    /** A command is decided by the input that carries it. */
    IMMEDIATE_DECISION,

    /** The amounts in the events equal the settlement's, which balances. */
    MONEY_IDENTITY,
    /** Since the last change of supply, the supplier's account and the supply spread together hold the merit-order cost. */
    SOLVENCY,
    /** The supplier has the merit-order cost: on one shard at once and with no spread, and otherwise when the slot is final. */
    SUPPLIER,
    /** The release margin changes only by a release or an opposite fill, and is negative only after a curtailment. */
    RELEASE_MARGIN,
    /** Between two idle states the rent account pays no premium, unless the capacity fell, a recovery held the purchase or the slot ended. */
    RENT,
    /** A fill has a published price, give or take the highest relief premium. */
    FILL_PRICE,
    /** An order that names the current quote pays at most its prices. */
    QUOTED_PRICE,
    /** An order that has lost all of a slot was refunded at most what it paid, and exactly that by curtailment. */
    REFUND,
    /** A home gains nothing from trades with no net flow. */
    WASH_TRADE,

    /** On a healthy network every change becomes effective. */
    DERATING,
    /** With no further input, curtailments end and every slot becomes final. */
    TERMINATION,
    /** On an idle network, no child of an overloaded node has flow in that direction. */
    OVERLOAD,
    /** A market keeps its latest measurement, and only a fresh one that is not older changes its capacity. On an idle network a feeder's flow fits that. */
    MEASUREMENT,
    /** On an idle network, a reduction is the load that the last fresh measurement has shown above the latest forecast. */
    REDUCTION,

    /** On an idle network, no fill that is not being released is below its minimum power. */
    MINIMUM_POWER,

    /** On an idle network no order waits that fits every limit and accepts every price. */
    PROGRESS,
    /** The same for an order that accepts only the merit-order price. */
    PROGRESS_AT_LIMIT_PRICE,
    /** The same for an order that fits only against opposite flow on other feeders. */
    PROGRESS_BY_NETTING,
    /** On an idle network, no cancelled fill stays firm that nobody relies on. */
    PENDING_RELEASE,
    /** Freed headroom goes to a waiting gold order before a lower level. */
    LEVEL_ORDER,
    /** A derating curtails bronze, then silver, then gold. */
    CURTAILMENT_ORDER,
    /** In no input does a level lose power while a lower one on its feeder and side could, at once or after a grant. */
    FEEDER_CURTAILMENT_ORDER,
    /** A derating curtails only below its node and in its slots, and at a feeder only fills in its period. */
    CURTAILMENT_SCOPE
}
