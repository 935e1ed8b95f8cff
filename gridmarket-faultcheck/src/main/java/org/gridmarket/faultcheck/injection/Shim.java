package org.gridmarket.faultcheck.injection;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Controls one node's instance of fault_shim.c. */
final class Shim {
    /** The fields of {@code struct control}, in order. Zero means no fault. */
    enum Setting {
        IS_DISK_FULL,
        IS_SYNC_FAILING,
        SYNC_DELAY_MILLIS,
        WRITE_DELAY_MILLIS,
        CLOCK_OFFSET_SECONDS
    }

    private final Path library;
    private final Path controlFile;
    private final Path syncJournal;

    Shim(Path library, String nodeId) throws IOException {
        this.library = library;
        controlFile = library.resolveSibling(nodeId + ".control");
        syncJournal = library.resolveSibling(nodeId + ".synced");
        Files.write(controlFile, new byte[Setting.values().length * Long.BYTES]);
    }

    /** Compiles the shim into {@code directory}, and returns the library. */
    static Path compileLibrary(Path directory) throws IOException, InterruptedException {
        Path source = Files.createDirectories(directory).resolve("fault_shim.c");
        Path library = directory.resolve("fault_shim.so");
        try (InputStream resource = Objects.requireNonNull(Shim.class.getResourceAsStream("fault_shim.c"))) {
            Files.copy(resource, source);
        }
        Programs.runProgram("cc", "-shared", "-fPIC", "-O2", "-o", library.toString(), source.toString(), "-ldl");
        return library;
    }

    /** Starts a new sync journal, and returns the environment for the node's next process. */
    Map<String, String> prepareEnvironment(Path dataDirectory, Map<Integer, Integer> proxyPortsByPeerPort)
            throws IOException {
        Files.write(syncJournal, new byte[0]);
        Map<String, String> environment = new HashMap<>(Map.of(
                "LD_PRELOAD", library.toString(),
                "FAULT_CONTROL_FILE", controlFile.toString(),
                "FAULT_SYNC_JOURNAL", syncJournal.toString(),
                "FAULT_DATA_DIRECTORY", dataDirectory.toRealPath().toString()));
        proxyPortsByPeerPort.forEach(
                (peerPort, proxyPort) -> environment.put("FAULT_PORT_" + peerPort, proxyPort.toString()));
        return environment;
    }

    void setValue(Setting setting, long value) throws IOException {
        try (FileChannel channel = FileChannel.open(controlFile, StandardOpenOption.WRITE)) {
            channel.write(
                    ByteBuffer.allocate(Long.BYTES)
                            .order(ByteOrder.nativeOrder())
                            .putLong(0, value),
                    (long) setting.ordinal() * Long.BYTES);
        }
    }

    /** Returns the size at the last fsync of each file that the node's latest process has synced. */
    Map<Long, Long> readSyncedSizesByInode() throws IOException {
        LongBuffer records = ByteBuffer.wrap(Files.readAllBytes(syncJournal))
                .order(ByteOrder.nativeOrder())
                .asLongBuffer();
        Map<Long, Long> sizes = new HashMap<>();
        while (records.hasRemaining()) {
            sizes.put(records.get(), records.get());
        }
        return sizes;
    }
}
