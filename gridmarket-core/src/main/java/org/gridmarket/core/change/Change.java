package org.gridmarket.core.change;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.state.Codec;

/** The identity of one write of an operator's or an aggregator's call. It is immutable. */
public final class Change {
    /** The {@link #callId} of a call without an idempotency key, which is never a repeat. */
    public static final long NO_CALL_ID = 0;

    private static final long NO_OWNER = 0;
    private static final long[] NO_VALUES = {};

    final ChangeKind kind;
    final long callId;
    final int index;
    final long fingerprint;

    /** Whether the log must recognize the call for {@link EvictedChanges#KEY_RETENTION_MILLIS}, however many changes follow. */
    final boolean isKeyRetained;

    /** The sorted hashes of the subjects. */
    private final long[] subjectHashes;

    private final long ownerHash;

    /**
     * @param subjects the ids of the devices, periods, parameters or tokens that it writes, or none if it writes all of its kind
     * @param callId a hash of the caller and its idempotency key
     * @param index its position among the call's writes, which execute in order
     * @param fingerprint a hash of the written values
     */
    public Change(ChangeKind kind, Collection<String> subjects, long callId, int index, long fingerprint) {
        this(
                kind,
                subjects.stream().mapToLong(Hashing::hashText).sorted().toArray(),
                callId,
                index,
                fingerprint,
                NO_OWNER,
                callId != NO_CALL_ID);
    }

    private Change(
            ChangeKind kind,
            long[] subjectHashes,
            long callId,
            int index,
            long fingerprint,
            long ownerHash,
            boolean isKeyRetained) {
        this.kind = kind;
        this.subjectHashes = subjectHashes;
        this.callId = callId;
        this.index = index;
        this.fingerprint = fingerprint;
        this.ownerHash = ownerHash;
        this.isKeyRetained = isKeyRetained;
    }

    public Change withKind(ChangeKind newKind) {
        return new Change(newKind, subjectHashes, callId, index, fingerprint, ownerHash, isKeyRetained);
    }

    /**
     * Returns this change with its maker.
     *
     * @param aggregatorId the aggregator that makes the change, or empty for an operator
     * @param isKeyInternal whether a program made the key for its own retries. Their version or issue time makes them safe without
     *     the key, except those of a limit, which have neither
     */
    public Change withOrigin(String aggregatorId, boolean isKeyInternal) {
        return new Change(
                kind,
                subjectHashes,
                callId,
                index,
                fingerprint,
                aggregatorId.isEmpty() ? NO_OWNER : Hashing.hashText(aggregatorId) | 1,
                isKeyRetained && (!isKeyInternal || kind == ChangeKind.LIMIT));
    }

    Change withoutSubjects() {
        return new Change(kind, NO_VALUES, callId, index, fingerprint, ownerHash, isKeyRetained);
    }

    /** Returns a change that has only the kind and the owner of this one. */
    Change toScope() {
        return new Change(kind, NO_VALUES, NO_CALL_ID, 0, 0, ownerHash, false);
    }

    /** Returns an operator's change of the same kind. */
    Change toOperatorScope() {
        return new Change(kind, List.of(), NO_CALL_ID, 0, 0);
    }

    boolean isByAggregator() {
        return ownerHash != NO_OWNER;
    }

    /** The operators together, and each aggregator, have a budget for each kind, so that none evicts another's changes. */
    boolean sharesBudgetWith(Change other) {
        return kind == other.kind && ownerHash == other.ownerHash;
    }

    boolean isFromCallOf(Change other) {
        return callId != NO_CALL_ID && callId == other.callId;
    }

    boolean sharesSubjectWith(Change other) {
        return subjectHashes.length == 0
                || other.subjectHashes.length == 0
                || Arrays.stream(subjectHashes).anyMatch(hash -> Arrays.binarySearch(other.subjectHashes, hash) >= 0);
    }

    int countSubjects() {
        return subjectHashes.length;
    }

    Change readOrWriteFields(Codec codec) {
        return new Change(
                ChangeKind.values()[codec.readOrWriteField(kind.ordinal())],
                codec.readOrWriteField(subjectHashes),
                codec.readOrWriteField(callId),
                codec.readOrWriteField(index),
                codec.readOrWriteField(fingerprint),
                codec.hasFieldsOf(5) ? codec.readOrWriteField(ownerHash) : NO_OWNER,
                !codec.hasFieldsOf(5) || codec.readOrWriteField(isKeyRetained));
    }
}
