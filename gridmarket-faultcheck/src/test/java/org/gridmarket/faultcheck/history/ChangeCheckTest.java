package org.gridmarket.faultcheck.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.gridmarket.faultcheck.history.Observation.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeCheckTest {
    private static final Setting MARGIN = new Setting(Setting.Kind.MARGIN, "feeder");

    private final Findings findings = new Findings();
    private final ChangeCheck check = new ChangeCheck(findings);
    private long nanos;

    @Test
    void acceptsLateExecutionOfTheLastCall() {
        endCall(sendCall(3), Outcome.ACKNOWLEDGED);
        endCall(sendCall(100), Outcome.UNKNOWN);

        assertThat(acceptsReads(3, 100)).isTrue();
        assertThat(acceptsReads(3)).isFalse();
    }

    @Test
    void findsTimedOutCallThatReversesALaterOne() {
        endCall(sendCall(100), Outcome.UNKNOWN);
        endCall(sendCall(3), Outcome.ACKNOWLEDGED);

        assertThat(acceptsReads(3)).isTrue();
        assertThat(acceptsReads(100)).isFalse();
    }

    @Test
    void findsOpenCallThatExecutesTwice() {
        endCall(sendCall(1), Outcome.ACKNOWLEDGED);
        sendCall(100);
        sendCall(3);

        assertThat(acceptsReads(100, 3)).isTrue();
        assertThat(acceptsReads(100)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"400, true", "600, false"})
    void ordersOverlappingCallsThatStartFarApart(long intervalMillis, boolean isReversalAllowed) {
        check.accept(new Observation.ChangeTransmitted(sendCall(100), nanos));
        nanos += Duration.ofMillis(intervalMillis).toNanos();
        endCall(sendCall(3), Outcome.ACKNOWLEDGED);

        assertThat(acceptsReads(3, 100)).isEqualTo(isReversalAllowed);
    }

    @Test
    void findsRefusedCallThatExecuted() {
        endCall(sendCall(3), Outcome.ACKNOWLEDGED);
        Observation.ChangeSent call = sendCall(100);
        assertThat(acceptsReads(100)).isTrue();

        endCall(call, Outcome.REFUSED);
        assertThat(findings.getViolatedPromises()).containsExactly(Promise.CHANGE_ORDER);
    }

    private Observation.ChangeSent sendCall(long value) {
        Observation.ChangeSent call = new Observation.ChangeSent(++nanos, "node-1", "", Map.of(MARGIN, value), nanos);
        check.accept(call);
        return call;
    }

    private void endCall(Observation.ChangeSent call, Outcome outcome) {
        check.accept(new Observation.ChangeEnded(call, outcome, "", ++nanos));
    }

    private boolean acceptsReads(long... values) {
        for (long value : values) {
            nanos += 2;
            check.accept(new Observation.SettingsRead(Map.of(MARGIN, value), nanos - 1, nanos));
        }
        return findings.isClean();
    }
}
