package org.gridmarket.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Damages files, as a faulty disk would. */
public final class TestFiles {
    private TestFiles() {}

    public static List<Path> findFiles(Path directory, String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    public static void invertByte(Path file, long offset) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[(int) offset] = (byte) ~content[(int) offset];
        Files.write(file, content, StandardOpenOption.WRITE);
    }
}
