package org.gridmarket.faultcheck.history;

import java.util.function.Consumer;
import org.gridmarket.client.ClientException;

/** Checks that no fault lets a token exceed its permissions or service levels. */
record AccessCheck(Findings findings) implements Consumer<Observation> {
    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.ForbiddenCallAnswered answer) {
            findings.checkThat(
                    Promise.ACCESS,
                    answer.failure() instanceof ClientException exception
                            && exception.getKind() == ClientException.Kind.PERMISSION_DENIED,
                    answer::toString);
        }
    }
}
