package org.gridmarket.core.allowance;

import java.util.List;
import org.gridmarket.core.state.Codec;

/**
 * A parent's request for one step of a relief round, or the child's response with the same {@code sequence}.
 *
 * @param depth the depth of the market whose limit binds, which runs the round
 * @param lots the most to execute in a request, and what was executed in a response
 * @param leaseMillis the real time for which a locked offer may still sell, or 0 in a step that locks nothing
 */
public record ReliefCall(long sequence, ReliefStep step, int depth, List<ReliefLot> lots, int leaseMillis) {
    public static final ReliefCall NONE = new ReliefCall(0, ReliefStep.CLOSE, 0, List.of(), 0);

    public ReliefCall withLots(ReliefStep newStep, List<ReliefLot> newLots) {
        return new ReliefCall(sequence, newStep, depth, newLots, leaseMillis);
    }

    public ReliefCall withLease(int newLeaseMillis) {
        return new ReliefCall(sequence, step, depth, lots, newLeaseMillis);
    }

    public ReliefCall transfer(Codec codec) {
        return new ReliefCall(
                codec.transfer(sequence),
                ReliefStep.values()[codec.transfer(step.ordinal())],
                codec.transfer(depth),
                ReliefLot.transferLots(codec, lots),
                codec.getVersion() > 2 ? codec.transfer(leaseMillis) : 0);
    }
}
