package org.gridmarket.scenario.generator;

import java.util.SplittableRandom;
import org.gridmarket.core.Hashing;

/**
 * A random stream for one purpose and one entity, so that entities can be generated in any order. Distributions are
 * derived here with {@link StrictMath}, because those of the JDK differ between versions.
 */
final class RandomSource {
    private final SplittableRandom random;

    RandomSource(long seed, String purpose, String entityId) {
        this(seed, purpose, entityId, 0);
    }

    RandomSource(long seed, String purpose, String entityId, long index) {
        long hash = Hashing.combine(Hashing.combine(purpose.hashCode(), seed), Hashing.hashText(entityId));
        random = new SplittableRandom(Hashing.combine(hash, index));
    }

    double nextUniform(double minimum, double maximum) {
        return minimum + (maximum - minimum) * random.nextDouble();
    }

    /** Returns a time in {@code [startMillis, endMillis)}. */
    long nextTime(long startMillis, long endMillis) {
        return startMillis + (long) (random.nextDouble() * (endMillis - startMillis));
    }

    boolean nextBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    /** Returns a nearly normal value (a sum of three uniform ones) within three deviations of the mean. */
    double nextNormal(double mean, double deviation) {
        return mean + deviation * 2 * (random.nextDouble() + random.nextDouble() + random.nextDouble() - 1.5);
    }

    /** Returns a log-normal factor with a mean of about 1. */
    double nextFactor(double logDeviation) {
        return StrictMath.exp(nextNormal(-logDeviation * logDeviation / 2, logDeviation));
    }

    /** Returns an index with a probability proportional to its weight. */
    int nextIndex(double... weights) {
        double total = 0;
        for (double weight : weights) {
            total += weight;
        }
        double remaining = nextUniform(0, total);
        int index = 0;
        while (index < weights.length - 1 && remaining >= weights[index]) {
            remaining -= weights[index++];
        }
        return index;
    }
}
