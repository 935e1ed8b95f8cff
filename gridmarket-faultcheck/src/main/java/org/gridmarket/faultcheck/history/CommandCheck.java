package org.gridmarket.faultcheck.history;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.DecodedEvent;

/** Checks each command's result, and that the market decides exactly the commands that were sent, in order. */
final class CommandCheck implements Consumer<Observation> {
    private final Findings findings;
    private final Map<String, Deque<Command>> undeliveredCommandsByDeviceId = new HashMap<>();

    CommandCheck(Findings findings) {
        this.findings = findings;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.CommandSent sent && sent.intent() == Observation.Intent.NEW) {
            getUndeliveredCommands(sent.command().deviceId()).add(sent.command());
        } else if (observation instanceof Observation.CommandAnswered answer) {
            checkResult(answer.request(), answer.result());
        } else if (observation instanceof Observation.EventDelivered delivered
                && delivered.event().getCommand() != null) {
            DecodedEvent event = delivered.event();
            Command expected = getUndeliveredCommands(event.getDeviceId()).poll();
            findings.checkThat(
                    Promise.EXACTLY_ONCE,
                    Objects.equals(expected, event.getCommand()),
                    () -> EventAudit.describeEvent(event) + " decides " + event.getCommand() + ", expected "
                            + expected);
        }
    }

    private void checkResult(Observation.CommandSent request, CommandResult result) {
        boolean isDecided =
                request.intent() == Observation.Intent.REPEAT || request.intent() == Observation.Intent.CONFLICT;
        if (isDecided && ExpiryCheck.isExpired(result)) {
            return;
        }
        boolean isExpected = switch (request.intent()) {
            case NEW, REPEAT ->
                result instanceof CommandResult.Decided decided
                        && request.command().equals(decided.event().getCommand())
                        && (decided.repeated() || request.intent() == Observation.Intent.NEW);
            case CONFLICT -> result instanceof CommandResult.PayloadConflict;
            case GAP -> result instanceof CommandResult.Gap;
        };
        findings.checkThat(selectPromise(request, result), isExpected, () -> request + " returned " + result);
    }

    private static Promise selectPromise(Observation.CommandSent request, CommandResult result) {
        if (result instanceof CommandResult.Failed failed) {
            // The stream resumes at a history position that the shard has delivered, so it must be found.
            boolean isPositionLost = failed.exception().getKind() == ClientException.Kind.NOT_FOUND
                    || String.valueOf(failed.exception().getMessage())
                            .contains("is not a watermark or an event's position");
            return isPositionLost ? Promise.DURABILITY : Promise.RECOVERY;
        }
        // An unexpected gap means that the market has forgotten an earlier command.
        return result instanceof CommandResult.Gap && request.intent() != Observation.Intent.GAP
                ? Promise.DURABILITY
                : Promise.EXACTLY_ONCE;
    }

    private Deque<Command> getUndeliveredCommands(String deviceId) {
        return undeliveredCommandsByDeviceId.computeIfAbsent(deviceId, id -> new ArrayDeque<>());
    }
}
