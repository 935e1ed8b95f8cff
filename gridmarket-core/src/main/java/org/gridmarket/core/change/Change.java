package org.gridmarket.core.change;

import java.util.Arrays;
import java.util.Collection;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.state.Codec;

/** The identity of one write of an operator's call. It is immutable. */
public final class Change {
    /** The {@link #callId} of a call without an idempotency key, which is never a repeat. */
    public static final long NO_CALL_ID = 0;

    final ChangeKind kind;
    final long callId;
    final int index;
    final long fingerprint;

    /** The sorted hashes of the subjects. */
    private final long[] subjectHashes;

    /**
     * @param subjects the ids of the devices, periods, parameters or tokens that it writes, or none if it writes all of its kind
     * @param callId a hash of the caller and its idempotency key
     * @param index its position among the call's writes, which execute in order
     * @param fingerprint a hash of the written values
     */
    public Change(ChangeKind kind, Collection<String> subjects, long callId, int index, long fingerprint) {
        this(kind, subjects.stream().mapToLong(Hashing::hashText).sorted().toArray(), callId, index, fingerprint);
    }

    private Change(ChangeKind kind, long[] subjectHashes, long callId, int index, long fingerprint) {
        this.kind = kind;
        this.subjectHashes = subjectHashes;
        this.callId = callId;
        this.index = index;
        this.fingerprint = fingerprint;
    }

    public Change withKind(ChangeKind newKind) {
        return new Change(newKind, subjectHashes, callId, index, fingerprint);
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
                codec.readOrWriteField(fingerprint));
    }
}
