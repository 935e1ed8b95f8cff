package org.gridmarket.simulation.bench;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.DecodedEvent;
import org.jspecify.annotations.Nullable;

/**
 * Checks one client's answers and its event feed, in their order of arrival. The {@code accept} methods are thread-safe
 * and only enqueue, so that no check delays the client's next answer. One thread at a time calls the other methods.
 */
final class ClientChecker {
    /** An event with the {@link System#nanoTime} of its arrival. */
    record Delivery(int shardId, DecodedEvent event, long receivedNanos) {}

    /** What arrived between two checks. */
    record Arrivals(List<Answer> answers, List<Delivery> deliveries) {}

    private final int clientIndex;
    private final BatchQueue<Answer> answers = new BatchQueue<>();
    private final BatchQueue<Delivery> deliveries = new BatchQueue<>();
    private final EventAudit eventAudit;
    private final OrderAudit orderAudit;
    private final Violations violations;
    private volatile @Nullable ClientException failure;
    private long decisionCount;

    /** The sum of the hashes of the answers' decisions, minus that of the feed's. */
    private long decisionHashDifference;

    ClientChecker(int clientIndex, List<Device> devices, Predicate<String> isCurtailableFeeder, Violations violations) {
        this.clientIndex = clientIndex;
        this.eventAudit = new EventAudit(violations);
        this.orderAudit = new OrderAudit(devices, isCurtailableFeeder, violations);
        this.violations = violations;
    }

    void acceptAnswer(Answer answer) {
        if (answer.result() instanceof CommandResult.Failed failed) {
            failure = failed.exception();
        }
        answers.add(answer);
    }

    void acceptEvent(int shardId, DecodedEvent event) {
        deliveries.add(new Delivery(shardId, event, System.nanoTime()));
    }

    /** Throws the exception of the latest failed command, if any has failed. It is thread-safe. */
    void throwFailure() {
        ClientException exception = failure;
        if (exception != null) {
            throw exception;
        }
    }

    Arrivals checkArrivals() {
        Arrivals arrivals = new Arrivals(answers.takeAll(), deliveries.takeAll());
        arrivals.answers().forEach(this::checkAnswer);
        arrivals.deliveries().forEach(delivery -> checkEvent(delivery.event()));
        return arrivals;
    }

    /** Checks that the feed had exactly the decisions of the answers, and adds to {@code totals}. */
    void finish(Map<Total, Long> totals) {
        // A failed command may have executed, in which case only the feed has its decision.
        if (failure == null ? decisionHashDifference != 0 : eventAudit.getDecisionCount() < decisionCount) {
            violations.add(
                    Check.ONE_DECISION,
                    "the " + eventAudit.getDecisionCount() + " decisions in the event feed of client " + clientIndex
                            + " differ from its " + decisionCount + " answers");
        }
        Total.MAX_EXECUTED_QUOTE_AGE_MILLIS.addTo(totals, eventAudit.getMaxQuoteAgeMillis());
        orderAudit.addBookTotals(totals);
    }

    private void checkAnswer(Answer answer) {
        CommandResult result = answer.result();
        // A gap is the right answer only after a command that may not have executed.
        boolean isFailure =
                result instanceof CommandResult.Failed || (result instanceof CommandResult.Gap && failure != null);
        if (result instanceof CommandResult.Decided decided
                && answer.command().equals(decided.event().getCommand())) {
            decisionCount++;
            decisionHashDifference += hashDecision(decided.event());
        } else if (!isFailure) {
            violations.add(Check.ONE_DECISION, answer.command() + " was answered with " + result);
        }
    }

    private void checkEvent(DeviceEvent event) {
        eventAudit.accept(event);
        orderAudit.accept(event);
        if (event.getCommand() != null) {
            decisionHashDifference -= hashDecision(event);
        }
    }

    private static long hashDecision(DeviceEvent event) {
        long hash = Hashing.combine(
                Hashing.combine(event.getTimeMillis(), event.getDeviceId().hashCode()), event.getSequence());
        for (int index = 0; index < event.getChangeCount(); index++) {
            hash = Hashing.combine(
                    Hashing.combine(hash, event.getChangeStartMillis(index)), event.getChangeAmount(index));
        }
        return Hashing.combine(hash, event.getFilledWh());
    }
}
