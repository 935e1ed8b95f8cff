package org.gridmarket.scenario;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.network.Device;

/** File fixtures for this module's tests. */
public final class TestFiles {
    private TestFiles() {}

    public static Path writeFile(Path directory, String name, String text) {
        try {
            return Files.writeString(directory.resolve(name), text);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns a public data file that is kept beside the project, or skips the test if it is absent. */
    public static Path getPublicData(String name) {
        Path path = Path.of(System.getProperty("gridmarket.projectDirectory", ".."), "..", "shared", "data", name);
        assumeTrue(Files.exists(path), path + " is absent");
        return path;
    }

    public static List<OrderRow> readOrders(Scenario scenario) {
        return readAll(scenario.openOrders(refusal -> {
            throw new AssertionError(refusal);
        }));
    }

    public static List<Device> readDevices(Scenario scenario) {
        List<Device> devices = new ArrayList<>();
        scenario.forEachDevice(devices::add);
        return devices;
    }

    public static <T> List<T> readAll(Cursor<T> cursor) {
        try (cursor) {
            List<T> elements = new ArrayList<>();
            cursor.forEachRemaining(elements::add);
            return elements;
        }
    }

    public static long toMillis(String instant) {
        return Instant.parse(instant).toEpochMilli();
    }
}
