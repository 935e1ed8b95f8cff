package org.gridmarket.shard.clock;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.gridmarket.core.InputBounds;
import org.gridmarket.protocol.v1.log.ClockReading;

/**
 * Market time that runs at a multiple of monotonic time, and uses no wall clock. Every peer's reading and every log
 * stamp lies in the past, so the clock advances to any that is ahead of it. After a restart of the whole cluster it thus
 * resumes from the newest stamp in the logs.
 */
final class SimulatedClock implements MarketClock {
    /** A stamp that is further ahead, in real time, comes from a log that this node is loading after a restart. */
    private static final long MAX_DRIFT_MILLIS = 50;

    private final TimeSource time;
    private final double speed;
    private long anchorMillis;
    private long anchorNanos;
    private long runningSinceMillis;
    private boolean running;
    private boolean confirmed;

    SimulatedClock(ClockDefinition definition, TimeSource time) {
        this.time = time;
        this.speed = definition.speed();
        this.anchorMillis = definition.startMillis();
    }

    @Override
    public synchronized OptionalLong findMarketMillis() {
        return confirmed ? OptionalLong.of(computeMillis(time.getMonotonicNanos())) : OptionalLong.empty();
    }

    @Override
    public synchronized boolean resume() {
        if (running) {
            return false;
        }
        anchorNanos = time.getMonotonicNanos();
        running = true;
        runningSinceMillis = time.getMonotonicMillis();
        return true;
    }

    @Override
    public synchronized OptionalLong findEarlierMillis(long realMillis) {
        long runningMillis = Math.min(realMillis, running ? time.getMonotonicMillis() - runningSinceMillis : 0);
        return findMarketMillis().stream()
                .map(millis -> millis - (long) (speed * runningMillis))
                .findAny();
    }

    @Override
    public synchronized void observeStamp(long marketMillis) {
        long nowNanos = time.getMonotonicNanos();
        long leadMillis = marketMillis - computeMillis(nowNanos);
        if (leadMillis > MAX_DRIFT_MILLIS * speed) {
            runningSinceMillis = time.getMonotonicMillis();
        }
        if (leadMillis > 0) {
            anchorMillis = marketMillis;
            anchorNanos = nowNanos;
        }
    }

    @Override
    public void observeMessageStamp(long marketMillis) {
        observeStamp(marketMillis);
    }

    @Override
    public List<String> selectPeers(ClockTopology topology, String ownId, BooleanSupplier isSoleReplica) {
        return ClockExchange.selectPeers(topology.getNodeIds(), ownId);
    }

    @Override
    public synchronized ClockReading createReading() {
        return ClockReading.newBuilder()
                .setSimulatedMillis(computeMillis(time.getMonotonicNanos()))
                .setRunning(running)
                .build();
    }

    @Override
    public synchronized void observeRequest(ClockReading reading) {
        observeStamp(reading.getSimulatedMillis());
        if (reading.getRunning()) {
            resume();
        }
    }

    @Override
    public synchronized void observeResponse(String peerId, ClockReading reading, long roundTripMillis) {
        observeRequest(reading);
        confirmed = true;
    }

    private long computeMillis(long nowNanos) {
        double elapsedMillis = running ? (nowNanos - anchorNanos) * speed / TimeSource.NANOS_PER_MILLI : 0;
        return Math.min(anchorMillis + (long) elapsedMillis, InputBounds.MAX_TIME_MILLIS);
    }
}
