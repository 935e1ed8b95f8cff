package org.gridmarket.shard;

import org.gridmarket.protocol.v1.log.SkippedInput;

/** An input made the engine throw. The state may be half changed, and must be rebuilt without that input. */
public final class EngineFailureException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final SkippedInput input;

    EngineFailureException(long index, int step, RuntimeException cause) {
        super("input " + step + " of log entry " + index + " failed: " + cause, cause);
        this.input = SkippedInput.newBuilder().setIndex(index).setStep(step).build();
    }

    SkippedInput getInput() {
        return input;
    }
}
