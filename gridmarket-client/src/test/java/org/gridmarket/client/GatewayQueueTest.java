package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.junit.jupiter.api.Test;

class GatewayQueueTest {

    private final GatewayQueue queue = new GatewayQueue();
    private final long startNanos = System.nanoTime();
    private long submittedCount;

    @Test
    void overloadPausesEveryDeviceAndTheRefusedCommandGoesFirst() {
        long resumeNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(400);
        submit("a", 1);
        queue.takeBatch();
        submit("b", 1);

        queue.recordOverload(queue.removeInFlight(0), resumeNanos);
        queue.unblock(resumeNanos - 1);
        assertThat(queue.takeBatch()).isEmpty();

        queue.unblock(resumeNanos);
        assertThat(describe(queue.takeBatch())).containsExactly("a1", "b1");
    }

    @Test
    void pauseEndsAlthoughTheRefusedCommandHasExpired() {
        submit("a", 1);
        queue.takeBatch();
        queue.recordOverload(queue.removeInFlight(0), startNanos + 10);
        queue.expire(startNanos + 1);
        submit("b", 1);

        queue.unblock(startNanos + 10);

        assertThat(describe(queue.takeBatch())).containsExactly("b1");
    }

    @Test
    void retryBlocksOnlyItsDeviceUntilItsLaterCommandsAreAnswered() {
        submit("a", 1);
        submit("a", 2);
        queue.takeBatch();
        queue.block(queue.removeInFlight(0), startNanos);
        submit("a", 3);
        submit("b", 1);

        queue.unblock(startNanos);
        assertThat(describe(queue.takeBatch())).containsExactly("b1");

        assertThat(queue.tryRetryGap(queue.removeInFlight(1))).isTrue();
        queue.unblock(startNanos + Target.SILENCE_NANOS);
        assertThat(describe(queue.takeBatch())).containsExactly("a1", "a2", "a3");
    }

    @Test
    void retriesAGapThatOvertakesTheRefusalOfAnEarlierCommand() {
        submit("a", 1);
        submit("a", 2);
        submit("b", 2);
        queue.takeBatch();

        assertThat(queue.tryRetryGap(queue.removeInFlight(2))).isFalse();
        assertThat(queue.tryRetryGap(queue.removeInFlight(1))).isTrue();
        queue.block(queue.removeInFlight(0), startNanos);
        queue.unblock(startNanos);

        assertThat(describe(queue.takeBatch())).containsExactly("a1", "a2");
    }

    @Test
    void stalledCommandsLeaveTheWindowWhileAShardIsSilent() {
        queue.halveWindow();
        long nowNanos = System.nanoTime();
        submittedCount = TimeUnit.HOURS.toNanos(1);
        LongStream.rangeClosed(1, 584).forEach(sequence -> submit("a", sequence));
        assertThat(queue.takeBatch()).hasSize(512);

        queue.expire(nowNanos + TimeUnit.SECONDS.toNanos(1));
        assertThat(queue.canSend()).isFalse();
        queue.expire(nowNanos + TimeUnit.SECONDS.toNanos(2));
        assertThat(queue.canSend()).isFalse();
        queue.setSilentShard(true);
        assertThat(queue.takeBatch()).hasSize(72);
    }

    @Test
    void reportsAGapThatOnlyLaterSubmissionsFollow() {
        submit("a", 1000);
        submit("a", 1);
        queue.takeBatch();

        assertThat(queue.tryRetryGap(queue.removeInFlight(0))).isFalse();
    }

    @Test
    void newCallGetsTheUnansweredCommandsInOrder() {
        LongStream.rangeClosed(1, 3).forEach(sequence -> submit("a", sequence));
        queue.takeBatch();
        queue.removeInFlight(0);
        queue.block(queue.removeInFlight(1), startNanos);
        submit("a", 4);

        queue.rewind();

        assertThat(describe(queue.takeBatch())).containsExactly("a2", "a3", "a4");
        assertThat(queue.removeInFlight(0).command().sequence()).isEqualTo(2);
    }

    @Test
    void expiredCommandGetsNoSecondResult() {
        submit("a", 1);
        queue.takeBatch();
        submit("a", 2);

        assertThat(describe(queue.expire(startNanos + 1))).containsExactly("a1");
        assertThat(queue.removeInFlight(0)).isNull();
        assertThat(describe(queue.removeAll())).containsExactly("a2");
    }

    private void submit(String deviceId, long sequence) {
        Command command = new Command(deviceId, sequence, Action.CANCEL, "order", null, Command.NO_QUOTE);
        queue.add(new PendingCommand(command, "feeder", startNanos + ++submittedCount, result -> {}));
    }

    private static List<String> describe(List<PendingCommand> commands) {
        return commands.stream()
                .map(pending -> pending.command().deviceId() + pending.command().sequence())
                .toList();
    }
}
