package org.gridmarket.faultcheck.history;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The commands that await their results. Thread-safe. */
public final class Backlog implements Consumer<Observation> {
    private final Set<Observation.CommandSent> requests = new HashSet<>();

    @Override
    public synchronized void accept(Observation observation) {
        if (observation instanceof Observation.CommandSent request) {
            requests.add(request);
        } else if (observation instanceof Observation.CommandAnswered answer) {
            requests.remove(answer.request());
        }
    }

    /** Returns the feeders with an unanswered command that was sent before {@code nanos}. */
    public synchronized Set<String> listWaitingFeeders(long nanos) {
        return requests.stream()
                .filter(request -> request.nanos() - nanos < 0)
                .map(Observation.CommandSent::feederId)
                .collect(Collectors.toSet());
    }
}
