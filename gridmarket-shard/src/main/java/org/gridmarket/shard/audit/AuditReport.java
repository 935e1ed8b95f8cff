package org.gridmarket.shard.audit;

import java.math.BigInteger;
import org.gridmarket.core.audit.Violations;

/**
 * The result of an audit.
 *
 * @param checkedFromMillis 0 if all logs are whole; otherwise the market time from which every check was possible
 * @param unfundedPremium the rent accounts' net cost of relief in 10^-8 pounds, which is negative for a gain
 */
public record AuditReport(
        int shardCount, Totals totals, long checkedFromMillis, BigInteger unfundedPremium, Violations violations) {
    /**
     * What the audit read.
     *
     * @param skippedInputCount the inputs that were left out because they made the engine throw
     */
    public record Totals(
            long entryCount, long decisionCount, long eventCount, long skippedInputCount, int maxQuoteAgeMillis) {
        Totals plus(Totals other) {
            return new Totals(
                    entryCount + other.entryCount,
                    decisionCount + other.decisionCount,
                    eventCount + other.eventCount,
                    skippedInputCount + other.skippedInputCount,
                    Math.max(maxQuoteAgeMillis, other.maxQuoteAgeMillis));
        }
    }

    public boolean isClean() {
        return violations.getTotalCount() == 0;
    }
}
