package org.gridmarket.client;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gridmarket.protocol.WireLimits;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered commands of a gateway stream. It is not thread-safe.
 *
 * <p>A command that must be repeated blocks its own device. The device's later commands join it, and all are sent again in order
 * once none of them is in flight. An overload also pauses the whole queue, because a refusal is quick: the rest of a backlog would
 * pass through the window at once, and the cluster would spend its time refusing it.
 */
final class GatewayQueue {

    private static final int MIN_WINDOW = 512;
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int DECISIONS_PER_WINDOW_INCREMENT = 8;

    private final Deque<PendingCommand> unsent = new ArrayDeque<>();
    private final Long2ObjectMap<PendingCommand> inFlightByNumber = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<String, List<PendingCommand>> blockedByDeviceId = new HashMap<>();
    private long nextNumber;
    private long lastAnsweredNumber;
    private long retryNanos = System.nanoTime();

    /** The first command sent since the window was last halved. The refusal of an earlier one says nothing new. */
    private long windowStartNumber;

    /** Halves at an overload, so that the retries of a long queue do not add to it. */
    private double window = WireLimits.MAX_GATEWAY_COMMANDS_IN_FLIGHT;

    /** In flight for a second or two. They leave the window while a shard is silent, so that shard cannot fill it. */
    private int stalledCount;

    private boolean hasSilentShard;
    private boolean paused;
    private long stalledEndNumber;
    private long sampledNumber;
    private long sampleNanos = System.nanoTime();

    void add(PendingCommand command) {
        unsent.add(command);
    }

    void setSilentShard(boolean isSilent) {
        hasSilentShard = isSilent;
    }

    boolean isEmpty() {
        return unsent.isEmpty() && inFlightByNumber.isEmpty() && blockedByDeviceId.isEmpty();
    }

    boolean canSend() {
        return !unsent.isEmpty()
                && !paused
                && inFlightByNumber.size()
                        < Math.min(
                                WireLimits.MAX_GATEWAY_COMMANDS_IN_FLIGHT,
                                (hasSilentShard ? stalledCount : 0) + (int) window);
    }

    boolean isNextBatchComplete() {
        return unsent.size() >= CommandQueue.MAX_BATCH_COMMANDS;
    }

    /** Marks the next commands as in flight, and returns them. */
    List<PendingCommand> takeBatch() {
        List<PendingCommand> batch = new ArrayList<>();
        while (canSend() && batch.size() < CommandQueue.MAX_BATCH_COMMANDS) {
            PendingCommand command = unsent.remove();
            if (!tryJoinBlocked(command)) {
                inFlightByNumber.put(nextNumber++, command);
                batch.add(command);
            }
        }
        return batch;
    }

    /** Returns the answered command, or null if it has timed out. */
    @Nullable
    PendingCommand removeInFlight(long number) {
        if (blockedByDeviceId.isEmpty()) {
            window = Math.min(WireLimits.MAX_GATEWAY_COMMANDS_IN_FLIGHT, window + 1.0 / DECISIONS_PER_WINDOW_INCREMENT);
        }
        lastAnsweredNumber = number;
        PendingCommand command = inFlightByNumber.remove(number);
        if (command != null && number < stalledEndNumber) {
            stalledCount--;
        }
        return command;
    }

    /** Keeps {@code command}, which the last answer refused, and sends nothing until {@code resumeNanos}. */
    void recordOverload(PendingCommand command, long resumeNanos) {
        block(command, resumeNanos);
        if (!paused) {
            paused = true;
            retryNanos = resumeNanos;
        }
        halveWindow();
    }

    void halveWindow() {
        if (lastAnsweredNumber >= windowStartNumber) {
            windowStartNumber = nextNumber;
            window = Math.max(MIN_WINDOW, Math.min(window, inFlightByNumber.size()) / 2);
        }
    }

    /** Keeps {@code command} for another attempt, no earlier than {@code earliestNanos} if it is the first to wait. */
    void block(PendingCommand command, long earliestNanos) {
        if (blockedByDeviceId.isEmpty()) {
            retryNanos = earliestNanos;
        }
        blockedByDeviceId
                .computeIfAbsent(command.command().deviceId(), id -> new ArrayList<>())
                .add(command);
    }

    /** Keeps a command that met a sequence gap and returns true, if an earlier one of its device is still unanswered. */
    boolean tryRetryGap(PendingCommand command) {
        String deviceId = command.command().deviceId();
        Comparator<PendingCommand> order = PendingCommand.compareBySubmission(System.nanoTime());
        // The gap can overtake the refusal that caused it.
        if (!blockedByDeviceId.containsKey(deviceId)
                && inFlightByNumber.values().stream()
                        .anyMatch(other ->
                                other.command().deviceId().equals(deviceId) && order.compare(other, command) < 0)) {
            blockedByDeviceId.put(deviceId, new ArrayList<>());
        }
        return tryJoinBlocked(command);
    }

    /** Keeps {@code command} and returns true, if an earlier command of its device awaits another attempt. */
    private boolean tryJoinBlocked(PendingCommand command) {
        List<PendingCommand> blocked = blockedByDeviceId.isEmpty()
                ? null
                : blockedByDeviceId.get(command.command().deviceId());
        return blocked != null && blocked.add(command);
    }

    /** Ends a pause and queues the blocked commands again, if that is due. */
    void unblock(long nowNanos) {
        if ((blockedByDeviceId.isEmpty() && !paused) || nowNanos - retryNanos < 0) {
            return;
        }
        paused = false;
        Set<String> busyDeviceIds = inFlightByNumber.values().stream()
                .map(command -> command.command().deviceId())
                .collect(Collectors.toSet());
        List<PendingCommand> commands = new ArrayList<>();
        blockedByDeviceId
                .entrySet()
                .removeIf(device -> !busyDeviceIds.contains(device.getKey()) && commands.addAll(device.getValue()));
        prepend(commands, nowNanos);
        moveCancelsToFront();
        retryNanos = nowNanos + Target.SILENCE_NANOS;
    }

    private void moveCancelsToFront() {
        List<PendingCommand> cancels = new ArrayList<>();
        unsent.removeIf(PendingCommand.createLeadingCancelFilter().and(cancels::add));
        Lists.reverse(cancels).forEach(unsent::addFirst);
    }

    /** Marks every command as unsent, for a new call. */
    void rewind() {
        List<PendingCommand> commands = new ArrayList<>(inFlightByNumber.values());
        blockedByDeviceId.values().forEach(commands::addAll);
        inFlightByNumber.clear();
        blockedByDeviceId.clear();
        paused = false;
        nextNumber = 0;
        windowStartNumber = 0;
        sampledNumber = 0;
        stalledEndNumber = 0;
        stalledCount = 0;
        prepend(commands, System.nanoTime());
    }

    List<PendingCommand> removeAll() {
        rewind();
        List<PendingCommand> commands = List.copyOf(unsent);
        unsent.clear();
        return commands;
    }

    /** Removes and returns the commands whose deadlines have passed. */
    List<PendingCommand> expire(long nowNanos) {
        List<PendingCommand> expired = new ArrayList<>();
        Predicate<PendingCommand> filter = command -> command.deadlineNanos() - nowNanos <= 0 && expired.add(command);
        inFlightByNumber.values().removeIf(filter);
        blockedByDeviceId.values().removeIf(commands -> commands.removeIf(filter) && commands.isEmpty());
        unsent.removeIf(filter);
        countStalledCommands(nowNanos);
        return expired;
    }

    private void countStalledCommands(long nowNanos) {
        if (nowNanos - sampleNanos >= STALL_NANOS) {
            stalledEndNumber = sampledNumber;
            sampledNumber = nextNumber;
            sampleNanos = nowNanos;
        }
        stalledCount = (int) inFlightByNumber
                .keySet()
                .longStream()
                .takeWhile(number -> number < stalledEndNumber)
                .count();
    }

    private void prepend(List<PendingCommand> commands, long nowNanos) {
        commands.sort(PendingCommand.compareBySubmission(nowNanos).reversed());
        commands.forEach(unsent::addFirst);
    }
}
