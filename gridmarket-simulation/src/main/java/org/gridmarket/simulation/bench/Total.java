package org.gridmarket.simulation.bench;

import java.util.Map;

/** A figure that combines across clients and load machines, as a sum or, if its name starts with MAX, as a maximum. */
enum Total {
    PLACES,
    AMENDMENTS,
    CANCELS,
    MARKET_REFUSALS,
    /** The herd's decisions that changed a schedule, and those that both released and filled. */
    HERD_CHANGES,
    HERD_MOVES,
    FAILED_OPERATIONS,
    DERATINGS,
    MEASUREMENTS,
    CURTAILMENTS,
    EVENTS,
    SCHEDULE_CHANGES,
    QUOTES,
    LIVE_ORDERS,
    REQUESTED_WH,
    FIRM_WH,
    BINDING_FEEDERS,
    BINDING_SUBSTATIONS,
    BINDING_ROOTS,
    VIOLATIONS,
    GENERATOR_CPU_MILLIS,
    GENERATOR_GC_MILLIS,
    /** Each load machine that can read it reads the same sum over all nodes. */
    MAX_SERVER_CPU_MILLIS,
    MAX_QUOTE_AGE_MILLIS,
    MAX_EXECUTED_QUOTE_AGE_MILLIS,
    MAX_EVENT_LAG_MILLIS,
    MAX_SEND_LAG_MICROS,
    MAX_MEASUREMENT_CALL_MILLIS,
    MAX_BOOK_FILL_MILLIS,
    /** The market time at which the measured period started. */
    MAX_START_MILLIS,
    /** From the start of the warm-up. */
    MAX_DECISION_TIME_MICROS;

    void addTo(Map<Total, Long> totals, long value) {
        totals.merge(this, value, name().startsWith("MAX_") ? Math::max : Long::sum);
    }
}
