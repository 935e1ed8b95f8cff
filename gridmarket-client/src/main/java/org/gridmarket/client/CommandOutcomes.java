package org.gridmarket.client;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.protocol.v1.UndecidedOutcome;

/** Converts between command results and their wire forms. */
public final class CommandOutcomes {
    /** The result of a command whose feeder is moving. A caller sees it only when the command times out. */
    static final CommandResult MOVING = new CommandResult.Failed(
            new ClientException(ClientException.Kind.UNAVAILABLE, "the device's feeder is moving to another shard"));

    public static final CommandResult FORBIDDEN = new CommandResult.Failed(new ClientException(
            ClientException.Kind.PERMISSION_DENIED,
            "the token may not command this device, or order this service level"));

    private CommandOutcomes() {}

    public static CommandResult createOverload(int retryAfterMillis) {
        return new CommandResult.Failed(
                new ClientException(ClientException.Kind.OVERLOADED, "the cluster is overloaded", retryAfterMillis));
    }

    /** Returns a gateway's answer for {@code result}. A decision becomes a repeated one. */
    public static UndecidedOutcome.Builder encode(CommandResult result) {
        UndecidedOutcome.Builder outcome = UndecidedOutcome.newBuilder();
        if (result instanceof CommandResult.Decided decided) {
            outcome.getFinalBuilder().setRepeatedDecision(decided.event().getEncoding());
        } else if (result instanceof CommandResult.Gap gap) {
            outcome.getFinalBuilder().setExpectedSequence(gap.expectedSequence());
        } else if (result instanceof CommandResult.Malformed malformed) {
            outcome.getFinalBuilder().setMalformed(malformed.message());
        } else if (result instanceof CommandResult.PayloadConflict) {
            outcome.getFinalBuilder().setPayloadConflict(true);
        } else if (result instanceof CommandResult.Failed failed) {
            switch (failed.exception().getKind()) {
                case OVERLOADED ->
                    outcome.setRetryAfterMillis(failed.exception().getRetryAfterMillis());
                case PERMISSION_DENIED -> outcome.getFinalBuilder().setForbidden(true);
                case EXPIRED -> outcome.getFinalBuilder().setDecisionExpired(true);
                default ->
                    outcome.setUnavailable(String.valueOf(failed.exception().getMessage()));
            }
        } else {
            outcome.getFinalBuilder().setUnknownDevice(true);
        }
        return outcome;
    }

    /** Returns one result per command, by merging {@code decisions} with the batch's undecided commands. */
    static List<CommandResult> decode(BatchResult batch, List<DecodedEvent> decisions) {
        List<CommandResult> results = new ArrayList<>(decisions.size() + batch.getUndecidedCount());
        Iterator<DecodedEvent> remaining = decisions.iterator();
        for (UndecidedCommand undecided : batch.getUndecidedList()) {
            while (results.size() < undecided.getIndex()) {
                results.add(new CommandResult.Decided(remaining.next(), false));
            }
            results.add(decodeUndecided(undecided));
        }
        remaining.forEachRemaining(decision -> results.add(new CommandResult.Decided(decision, false)));
        return results;
    }

    public static CommandResult decodeUndecided(UndecidedCommand undecided) {
        return switch (undecided.getKindCase()) {
            case REPEATED_DECISION ->
                new CommandResult.Decided(DecodedEvent.decode(undecided.getRepeatedDecision()), true);
            case PAYLOAD_CONFLICT -> new CommandResult.PayloadConflict();
            case EXPECTED_SEQUENCE -> new CommandResult.Gap(undecided.getExpectedSequence());
            case UNKNOWN_DEVICE -> new CommandResult.UnknownDevice();
            case MOVING -> MOVING;
            case DECISION_EXPIRED ->
                new CommandResult.Failed(new ClientException(
                        ClientException.Kind.EXPIRED,
                        "the command's sequence was already used, and its decision is no longer retained"));
            case DECISION_UNAVAILABLE ->
                new CommandResult.Failed(
                        new ClientException(ClientException.Kind.UNAVAILABLE, undecided.getDecisionUnavailable()));
            case MALFORMED -> new CommandResult.Malformed(undecided.getMalformed());
            case FORBIDDEN -> FORBIDDEN;
            case KIND_NOT_SET ->
                new CommandResult.Failed(
                        new ClientException(ClientException.Kind.INTERNAL, "the node sent an unknown kind of outcome"));
        };
    }
}
