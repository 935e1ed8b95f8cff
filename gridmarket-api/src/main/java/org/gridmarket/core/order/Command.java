package org.gridmarket.core.order;

import org.gridmarket.core.Hashing;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * A well-formed request from a device.
 *
 * @param sequence the device's number for this command; the first is 1
 * @param terms the order's new terms; null exactly when {@code action} is a cancel
 * @param quoteVersion the quote at which the order must fill whole, or {@link #NO_QUOTE}
 * @param submissionId tells this command's retries from an equal command of another writer, or {@link #NO_SUBMISSION_ID}
 * @param requiredOwner the aggregator id that the device must have, or null. The leader replaces it with that of an aggregator's token
 */
public record Command(
        String deviceId,
        long sequence,
        Action action,
        String orderId,
        @Nullable OrderTerms terms,
        long quoteVersion,
        long submissionId,
        @Nullable String requiredOwner) {
    public static final long NO_QUOTE = 0;
    public static final long NO_SUBMISSION_ID = 0;

    public Command {
        InputBounds.checkId("device id", deviceId);
        InputBounds.checkId("order id", orderId);
        InputBounds.checkRange("sequence", sequence, 1, Long.MAX_VALUE);
        InputBounds.checkRange("quote version", quoteVersion, 0, Long.MAX_VALUE);
        if ((terms == null) != (action == Action.CANCEL)) {
            throw new InvalidInputException(
                    terms == null ? "a place or amend command needs order terms" : "a cancel takes no order terms");
        }
    }

    public Command(
            String deviceId,
            long sequence,
            Action action,
            String orderId,
            @Nullable OrderTerms terms,
            long quoteVersion) {
        this(deviceId, sequence, action, orderId, terms, quoteVersion, NO_SUBMISSION_ID, null);
    }

    public Command withSequence(long newSequence, long newSubmissionId) {
        return new Command(deviceId, newSequence, action, orderId, terms, quoteVersion, newSubmissionId, requiredOwner);
    }

    /** Returns a hash of the payload, which tells a repeat from another command with the same sequence. */
    public long computeFingerprint() {
        long hash = Hashing.combine(Hashing.hashText(orderId), action.ordinal());
        hash = Hashing.combine(hash, quoteVersion);
        if (terms == null) {
            return hash;
        }
        hash = Hashing.combine(hash, terms.side().ordinal());
        hash = Hashing.combine(hash, terms.energyWh());
        hash = Hashing.combine(hash, terms.earliestStartMillis());
        hash = Hashing.combine(hash, terms.deadlineMillis());
        hash = Hashing.combine(hash, terms.maxPowerWatts());
        hash = Hashing.combine(hash, terms.serviceLevel().ordinal());
        hash = Hashing.combine(hash, terms.limitPrice());
        return terms.hasMinPower() ? Hashing.combine(hash, terms.minPowerWatts()) : hash;
    }
}
