package org.gridmarket.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.grpc.Context;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.change.Change;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.state.Codec;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.OperationProto.ChangeHeader;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.rpc.CallPeriod;

/** Commits and records an operator's changes of the control state, under the header of the current gRPC call. Its methods block. */
public final class OperatorChanges {
    private final ControlProposer proposer;
    private final VersionHistory versionHistory;
    private final ShardHost shards;

    /** @param version the control version that the change created, which a repeat of the call also receives */
    record Execution(ControlView view, long version) {}

    OperatorChanges(ControlProposer proposer, VersionHistory versionHistory, ShardHost shards) {
        this.versionHistory = versionHistory;
        this.proposer = proposer;
        this.shards = shards;
    }

    /** Commits {@code write} unless it is a repeat, or throws {@code FAILED_PRECONDITION} if its caller's version is outdated. */
    public ControlView commitChange(ControlWrite write, Function<ControlView, ControlChange> planner)
            throws InterruptedException {
        ControlView view = commitWithoutAnnouncement(write, planner).view();
        proposer.announceVersion(view).join();
        return view;
    }

    Execution commitWithoutAnnouncement(ControlWrite write, Function<ControlView, ControlChange> planner)
            throws InterruptedException {
        ChangeHeader header = completeHeader(ChangeHeaders.getCurrent());
        Change change = createChange(write, header);
        ControlView latest = proposer.commitChanges(view -> planChange(view, write, header, change, planner));
        return new Execution(
                latest,
                Objects.requireNonNull(latest.readChangeLog().findExecution(change))
                        .getVersion());
    }

    /** Returns whether an earlier call with the present idempotency key has committed {@code write}. */
    boolean isRepeat(ControlWrite write, ControlView view) {
        return view.readChangeLog().findExecution(createChange(write, ChangeHeaders.getCurrent())) != null;
    }

    private static Change createChange(ControlWrite write, ChangeHeader header) {
        // The text form sorts the entries of a map.
        long fingerprint =
                Hashing.hashText(write.action() + TextFormat.printer().printToString(write.request()));
        long callId = ChangeHeaders.computeCallId(header.getCaller(), header.getIdempotencyKey());
        return new Change(write.kind(), write.subjects(), callId, 0, fingerprint)
                .withOrigin("", ChangeHeaders.hasInternalKey(header));
    }

    /** Adds what the call lacks, so that this node's own retries neither repeat the change nor reverse a later one. */
    private ChangeHeader completeHeader(ChangeHeader header) throws InterruptedException {
        ChangeHeader.Builder completed = header.toBuilder();
        if (header.getIdempotencyKey().isEmpty()) {
            completed.setIdempotencyKey(ChangeHeaders.generateKey());
        }
        if (!header.hasSeenVersion()) {
            completed
                    .setSeenVersion(readVersion(ChangeHeaders.computeCallAgeMillis()))
                    .setIsVersionImplicit(true);
            if (Context.current().isCancelled()) {
                throw Status.CANCELLED
                        .withDescription("the caller cancelled the change")
                        .asRuntimeException();
            }
        }
        return completed.build();
    }

    /** A change that the state already satisfies is recorded too, because it outdates earlier versions. */
    private ControlChange planChange(
            ControlView view,
            ControlWrite write,
            ChangeHeader header,
            Change change,
            Function<ControlView, ControlChange> planner) {
        ChangeLog log = view.readChangeLog();
        if (log.findExecution(change) != null) {
            return ControlChanges.NONE;
        }
        if (log.isOutdated(change, header.getSeenVersion(), view.getVersion())) {
            if (!ChangeHeaders.getCurrent().hasSeenVersion() && ChangeHeaders.isCallDelayed()) {
                throw Status.ABORTED
                        .withDescription(ChangeHeaders.UNKNOWN_ORDER_MESSAGE)
                        .asRuntimeException();
            }
            throw Status.FAILED_PRECONDITION
                    .withDescription(
                            ChangeHeaders.describeConflict(header, write.describeSubjects(), view.getVersion()))
                    .asRuntimeException();
        }
        ControlChange.Builder planned = planner.apply(view).toBuilder().setBaseVersion(view.getVersion());
        ChangeRecord record = write.startRecord()
                .setCaller(header.getCaller())
                .setReason(header.getReason())
                .setOldValue(write.valueReader().apply(view))
                .setNewValue(write.valueReader().apply(view.applyChange(planned.build())))
                .build();
        Codec writer = view.createChangeLogWriter();
        new ChangeLog.Entry(
                        change, view.getVersion() + 1, CallPeriod.readClock(shards.getClock(), 0), record.toByteArray())
                .readOrWriteFields(writer);
        return planned.setChangeLogEntry(ByteString.copyFrom(writer.drain())).build();
    }

    /** Returns the version that the state had when a call arrived that is {@code ageMillis} old at the start of this method. */
    long readVersion(long ageMillis) throws InterruptedException {
        long arrivalNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
        ControlView view = proposer.readLatestView();
        return versionHistory.findVersionAt(arrivalNanos, System.nanoTime(), view, shards.getClock());
    }
}
