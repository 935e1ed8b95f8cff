package org.gridmarket.core.audit;

/** A promise that an audit checks. */
public enum Check {
    LIMITS("committed flow stays within every node's limits"),
    PENDING_CHANGES("a change takes effect within 60 s while all markets are connected"),
    DROPPED_INPUTS("no input is dropped because of an internal error"),
    EVENT_SEQUENCE("each device's events are gapless and in order"),
    ONE_DECISION("each command has exactly one decision"),
    QUOTE_AGE("no quote older than 1 s executes"),
    SCHEDULE("each schedule change is consistent and not in the past"),
    MONEY("every account equals its recomputed postings"),
    SUPPLY_COST("suppliers get exactly their merit-order cost"),
    DEVICE_PAYMENTS("devices pay at least the merit-order cost of their net flow"),
    REPLICA_LOGS("the replicas' logs and state hashes agree"),
    HISTORY("each stored history equals the replayed events"),
    MOVES("a moved market has one owner and keeps its events"),
    TREE("parents, children and open switches agree on the tree");

    private final String promise;

    Check(String promise) {
        this.promise = promise;
    }

    public String getPromise() {
        return promise;
    }
}
