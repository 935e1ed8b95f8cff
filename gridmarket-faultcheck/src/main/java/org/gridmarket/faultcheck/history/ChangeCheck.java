package org.gridmarket.faultcheck.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that an operator's change executes at most once, and never after a later change.
 *
 * <p>Each setting is a register. A write that is acknowledged or read has executed, and has overwritten every write that
 * precedes it, including those whose outcome is unknown. A read must return a write that was not overwritten when it began.
 */
final class ChangeCheck implements Consumer<Observation> {
    /** Overlapping calls that start this far apart are ordered. */
    private static final long ORDERING_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private static final long NEVER = Long.MAX_VALUE;

    private static final class Write {
        /** Null for the unknown value that a setting has before its first change. */
        final @Nullable Long value;

        final long callId;
        final long startNanos;

        /** This write precedes every write that starts later. */
        long orderedNanos = NEVER;

        long executedNanos = NEVER;
        long overwrittenNanos = NEVER;

        Write(@Nullable Long value, long callId, long startNanos) {
            this.value = value;
            this.callId = callId;
            this.startNanos = startNanos;
        }

        void markOrdered(long nanos) {
            orderedNanos = Math.min(orderedNanos, nanos);
        }

        void markOverwritten(long nanos) {
            overwrittenNanos = Math.min(overwrittenNanos, nanos);
        }

        @Override
        public String toString() {
            return value + " from call " + callId;
        }
    }

    private final Findings findings;
    private final ListMultimap<Setting, Write> writesBySetting = ArrayListMultimap.create();

    ChangeCheck(Findings findings) {
        this.findings = findings;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.ChangeSent call) {
            call.values().forEach((setting, value) -> addWrite(setting, new Write(value, call.id(), call.nanos())));
        } else if (observation instanceof Observation.ChangeTransmitted transmitted) {
            for (Setting setting : transmitted.call().values().keySet()) {
                getWrite(setting, transmitted.call()).markOrdered(transmitted.nanos() + ORDERING_INTERVAL_NANOS);
            }
        } else if (observation instanceof Observation.ChangeEnded end) {
            end.call().values().keySet().forEach(setting -> endWrite(setting, end));
        } else if (observation instanceof Observation.SettingsRead read) {
            read.values().forEach((setting, value) -> checkRead(setting, value, read));
        }
    }

    /** Returns the range of the values that {@code setting} can have since {@code nanos}, or null if it may be unchanged. */
    @Nullable
    FlowRange findPossibleValues(Setting setting, long nanos) {
        List<Write> writes = listPossibleWrites(setting, nanos);
        if (mayBeUnchanged(writes)) {
            return null;
        }
        return writes.stream()
                .map(write -> FlowRange.of(Objects.requireNonNull(write.value)))
                .reduce(FlowRange::extendTo)
                .orElseThrow();
    }

    private void addWrite(Setting setting, Write write) {
        if (!writesBySetting.containsKey(setting)) {
            Write initial = new Write(null, 0, Long.MIN_VALUE);
            initial.markOrdered(Long.MIN_VALUE);
            writesBySetting.put(setting, initial);
        }
        writesBySetting.put(setting, write);
    }

    private void endWrite(Setting setting, Observation.ChangeEnded end) {
        Write write = getWrite(setting, end.call());
        switch (end.outcome()) {
            case ACKNOWLEDGED -> markExecuted(setting, write, end.nanos());
            case UNKNOWN -> write.markOrdered(end.nanos());
            case REFUSED -> {
                findings.checkThat(
                        Promise.CHANGE_ORDER, write.executedNanos == NEVER, () -> end + " follows a read of its value");
                write.markOverwritten(Long.MIN_VALUE);
            }
        }
    }

    private void checkRead(Setting setting, Long value, Observation.SettingsRead read) {
        List<Write> possibleWrites = listPossibleWrites(setting, read.startNanos());
        if (mayBeUnchanged(possibleWrites)) {
            return;
        }
        List<Write> sources = selectWrites(possibleWrites, value);
        findings.checkThat(
                Promise.CHANGE_ORDER,
                !sources.isEmpty(),
                () -> setting + " is " + value + ", expected one of " + possibleWrites + "; overwritten or refused: "
                        + selectWrites(writesBySetting.get(setting), value));
        if (sources.isEmpty()) {
            return;
        }
        for (Write write : possibleWrites) {
            if (write.executedNanos < read.startNanos() && !sources.contains(write)) {
                write.markOverwritten(read.endNanos());
            }
        }
        if (sources.size() == 1) {
            markExecuted(setting, sources.get(0), read.endNanos());
        }
    }

    private void markExecuted(Setting setting, Write executed, long nanos) {
        executed.executedNanos = Math.min(executed.executedNanos, nanos);
        executed.markOrdered(nanos);
        for (Write write : writesBySetting.get(setting)) {
            if (write.orderedNanos < executed.startNanos) {
                write.markOverwritten(nanos);
            }
        }
    }

    private Write getWrite(Setting setting, Observation.ChangeSent call) {
        return writesBySetting.get(setting).stream()
                .filter(write -> write.callId == call.id())
                .findFirst()
                .orElseThrow();
    }

    private List<Write> listPossibleWrites(Setting setting, long nanos) {
        return writesBySetting.get(setting).stream()
                .filter(write -> write.overwrittenNanos >= nanos)
                .toList();
    }

    private static boolean mayBeUnchanged(List<Write> possibleWrites) {
        return possibleWrites.isEmpty() || possibleWrites.get(0).value == null;
    }

    private static List<Write> selectWrites(List<Write> writes, Long value) {
        return writes.stream().filter(write -> value.equals(write.value)).toList();
    }
}
