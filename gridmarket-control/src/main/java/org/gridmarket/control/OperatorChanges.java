package org.gridmarket.control;

import io.grpc.Context;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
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

    ChangeTicket issueTicket(long ageMillis) throws InterruptedException {
        long startMillis = shards.computeChangeStartMillis(ageMillis);
        return ChangeTickets.createTicket(proposer.readLatestView().getVersion(), startMillis).toBuilder()
                .setSecretSeed(Tokens.generateSeed())
                .build();
    }

    /** Returns the real time since the operator made the change of the current gRPC call. */
    Duration computeCurrentAge(ControlView view) {
        ChangeTicket ticket = ChangeTickets.findCurrent();
        long ageMillis = ticket == null ? 0 : Math.max(0, shards.computeChangeStartMillis(0) - ticket.getStartMillis());
        return Duration.ofMillis((long) (ageMillis / view.getClock().speed()));
    }

    /** Commits the change of the current gRPC call, or throws {@code FAILED_PRECONDITION} if it is superseded. */
    public ControlView commitChange(List<ChangeSubject> subjects, Function<ControlView, ControlChange> planner)
            throws InterruptedException {
        ChangeTicket ticket = ChangeTickets.findCurrent();
        if (ticket == null) {
            ticket = issueTicket(0);
            ChangeTickets.checkNotCancelled(Context.current());
        }
        ChangeRecord record = ChangeRecord.newBuilder()
                .setTicket(ticket.toBuilder().clearSecretSeed())
                .addAllSubjects(subjects)
                .build();
        return proposer.updateState(view -> planChange(view, record, planner));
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
