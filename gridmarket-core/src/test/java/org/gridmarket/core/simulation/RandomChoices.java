package org.gridmarket.core.simulation;

import java.util.List;
import java.util.Random;
import org.gridmarket.core.Hashing;

/** Seeded choices that are the same on every JDK. */
public final class RandomChoices {
    private final Random random;

    public RandomChoices(long seed) {
        // Consecutive seeds give correlated first values unless they are mixed.
        random = new Random(Hashing.combine(1, seed));
    }

    /** Returns a value from {@code minimum} to {@code maximum}, both included. */
    public int drawInt(int minimum, int maximum) {
        return minimum + random.nextInt(maximum - minimum + 1);
    }

    /** Returns true with a probability of {@code percent}. */
    public boolean drawChance(int percent) {
        return random.nextInt(100) < percent;
    }

    public int chooseInt(int... values) {
        return values[random.nextInt(values.length)];
    }

    public <T> T chooseElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
