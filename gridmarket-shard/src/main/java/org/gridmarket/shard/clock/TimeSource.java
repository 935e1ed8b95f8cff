package org.gridmarket.shard.clock;

/** The two clocks of a machine. */
public interface TimeSource {
    TimeSource SYSTEM = new TimeSource() {
        private final long originNanos = System.nanoTime();

        @Override
        public long getWallMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public long getMonotonicNanos() {
            return System.nanoTime() - originNanos;
        }
    };

    long NANOS_PER_MILLI = 1_000_000;

    /** Returns UTC as this machine believes it. It may be wrong, and may jump either way. */
    long getWallMillis();

    /** Returns the real time since an arbitrary origin in the past. */
    long getMonotonicNanos();

    default long getMonotonicMillis() {
        return getMonotonicNanos() / NANOS_PER_MILLI;
    }
}
