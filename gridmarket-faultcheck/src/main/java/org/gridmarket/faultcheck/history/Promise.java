package org.gridmarket.faultcheck.history;

/** A promise that the record of a run is checked against. */
public enum Promise {
    DURABILITY("no acknowledged decision or delivered event is lost or changed"),
    EXACTLY_ONCE("each command executes once, and a repeat gets the first decision"),
    EVENT_ORDER("each device's events arrive gapless and in order"),
    TOKEN_SCOPE("an aggregator receives only its own devices' events"),
    ACCESS("no token exceeds its permissions or service levels"),
    RETENTION("events and decisions expire, but never within the retention"),
    LINEARIZABLE_READS("a read reflects everything acknowledged before it"),
    ORDER_SNAPSHOT("a snapshot of the live orders reflects exactly the events before its cursor"),
    CHANGE_ORDER("an operator's change executes at most once, and never after a later one"),
    LIMITS("committed flow, base load and margin stay within every effective limit"),
    ORDER_TERMS("every fill is within its order's window, powers, energy and limit price"),
    CAUSES("each curtailment and expiry names its cause, and a binding market at or above its feeder"),
    QUOTES("a quote version has one set of prices, which bind for at most 1 s"),
    CLOCK("market time neither goes back nor runs ahead"),
    MONEY("settlement balances, and equals the charges that devices saw"),
    INVOICE("the invoices of the final slots have each delivered schedule change once"),
    CUT_OFF_TRADING("cut-off feeders keep filling, and queue the rest"),
    RECOVERY("the cluster recovers from each fault without an operator"),
    FAILOVER("every market decides again soon after its leader is killed or becomes slow"),
    DETERMINISM("no replica's state diverges from its peers'"),
    REPLAY("replay reproduces the fills and settlement that clients saw"),
    AUDIT("the audit of the logs is clean");

    private final String description;

    Promise(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
