package org.gridmarket.core.network;

/** The origin of a scheduled limit, which the prefix of its id names. */
public enum LimitSource {
    /** A row of a scenario's events.csv. */
    SCENARIO("scenario-"),
    /** Stored by a release whose limits had no ids. It may be an operator's or a scenario's, so no row replaces it. */
    UPGRADE("upgrade-"),
    OPERATOR("");

    private final String idPrefix;

    LimitSource(String idPrefix) {
        this.idPrefix = idPrefix;
    }

    public String getIdPrefix() {
        return idPrefix;
    }

    public static LimitSource ofLimitId(String limitId) {
        if (limitId.startsWith(SCENARIO.idPrefix)) {
            return SCENARIO;
        }
        return limitId.startsWith(UPGRADE.idPrefix) ? UPGRADE : OPERATOR;
    }
}
