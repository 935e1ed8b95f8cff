package org.gridmarket.control;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.change.ChangeLedger;
import org.gridmarket.protocol.change.ChangeTickets;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeSubject;
import org.gridmarket.protocol.v1.ChangeTicket;
import org.gridmarket.shard.ShardHost;

/** Commits an operator's changes of the control state, each at most once and never after a later one. Its methods block. */
public final class OperatorChanges {

    private final ControlProposer proposer;
    private final ShardHost shards;

    OperatorChanges(ControlProposer proposer, ShardHost shards) {
        this.proposer = proposer;
        this.shards = shards;
    }

    /**
     * Issues a ticket for a change that the operator made at {@code startNanos}.
     *
     * @param startupVersion the control version that this node had when it started
     */
    ChangeTicket issueTicket(long startNanos, long startupVersion) throws InterruptedException {
        ControlView view = proposer.readLatestView();
        ChangeTicket.Builder ticket = shards.startTicket(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        if (view.getClock().simulated()) {
            // The clock restarts at the last stamp, which may precede the last changes of its previous run.
            ticket.setStartMillis(view.getState().getChanges().getRecordsList().stream()
                    .map(ChangeRecord::getTicket)
                    .filter(earlier -> earlier.getOrder() < startupVersion
                            && earlier.getStartMillis() <= ticket.getMaxPlausibleMillis())
                    .mapToLong(ChangeTicket::getStartMillis)
                    .reduce(ticket.getStartMillis(), Math::max));
        }
        return ticket.setOrder(view.getVersion())
                .setSecretSeed(Tokens.generateSeed())
                .build();
    }

    /** Returns the real time since the operator made the change of the current gRPC call. */
    Duration computeCurrentAge(ControlView view) {
        ChangeTicket ticket = ChangeTickets.findCurrent();
        if (ticket == null) {
            return ChangeTickets.computeCallAge();
        }
        long ageMillis = Math.max(0, shards.computeChangeStartMillis(0) - ticket.getStartMillis());
        return Duration.ofMillis((long) (ageMillis / view.getClock().speed()));
    }

    /** Commits the change of the current gRPC call, or throws {@code FAILED_PRECONDITION} if it is superseded. */
    public ControlView commitChange(List<ChangeSubject> subjects, Function<ControlView, ControlChange> planner)
            throws InterruptedException {
        ControlView view = commitWithoutAnnouncement(subjects, planner);
        proposer.announceVersion(view).join();
        return view;
    }

    ControlView commitWithoutAnnouncement(List<ChangeSubject> subjects, Function<ControlView, ControlChange> planner)
            throws InterruptedException {
        ChangeTicket ticket = ChangeTickets.findCurrent();
        boolean isStartUnknown = ticket == null && ChangeTickets.isCallDelayed();
        if (ticket == null) {
            ticket = issueTicket(
                    System.nanoTime() - ChangeTickets.computeCallAge().toNanos(), 0);
            ChangeTickets.checkNotCancelled(Context.current());
        }
        ChangeRecord record = ChangeRecord.newBuilder()
                .setTicket(ticket.toBuilder().clearSecretSeed())
                .addAllSubjects(subjects)
                .build();
        try {
            return proposer.commitChanges(view -> planChange(view, record, planner));
        } catch (StatusRuntimeException exception) {
            if (isStartUnknown && exception.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
                throw Status.ABORTED
                        .withDescription(ChangeTickets.UNKNOWN_ORDER)
                        .withCause(exception)
                        .asRuntimeException();
            }
            throw exception;
        }
    }

    /** A change that the state already satisfies is recorded too, because it supersedes earlier ones. */
    static ControlChange planChange(
            ControlView view, ChangeRecord record, Function<ControlView, ControlChange> planner) {
        ChangeLedger changes = view.createChangeLedger();
        if (changes.findRecord(record.getTicket()) != null) {
            return ControlChanges.NONE;
        }
        String conflict = changes.findConflict(record.getTicket(), record.getSubjectsList());
        if (conflict != null) {
            throw Status.FAILED_PRECONDITION.withDescription(conflict).asRuntimeException();
        }
        return planner.apply(view).toBuilder()
                .setBaseVersion(view.getVersion())
                .setRecord(record)
                .build();
    }
}
