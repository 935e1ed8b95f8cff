package org.gridmarket.core.change;

/** What an operator's change writes. The ordinal is stored, so new constants go last. */
public enum ChangeKind {
    LIMIT(64),
    MARGIN(16),
    BASE_LOAD(16),
    SUPPLY(64),
    DEVICE(16),
    PARAMETER(32),
    TOKEN(128),
    MARKET(64),
    REPLACEMENT_DELAY(4),
    RECOVERY(4),
    RATING(16),
    SWITCH(16),
    METERING(4);

    /** Each kind has its own budget in a {@link ChangeLog}, so that daily forecasts do not evict the changes of limits. */
    final int retainedBytes;

    ChangeKind(int retainedKibibytes) {
        retainedBytes = retainedKibibytes << 10;
    }
}
