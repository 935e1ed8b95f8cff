package org.gridmarket.server.node;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.replication.ThreadPriority;
import org.gridmarket.server.security.NodeTls;
import org.jspecify.annotations.Nullable;

/**
 * The directory with a node's identity: its settings, the cluster's first control state, and its certificates. The
 * node never writes these files, and they are outside its data directory, so they outlive the loss of its data.
 */
public record NodeBundle(Path directory, Settings settings, ControlState initialState) {
    private static final int FORMAT_VERSION = 1;
    private static final String SETTINGS_FILE_NAME = "node.json";
    private static final String INITIAL_STATE_FILE_NAME = "initial-state.txtpb";
    private static final String MEMBERSHIP_FILE_NAME = "membership.txtpb";

    /** For one core and 4 GiB; journal/node-process.md compares the collectors. */
    private static final List<String> JVM_OPTIONS = List.of(
            // G1 avoids full collections of up to 0.5 s, but takes up to 6% more of the core. Use it where the
            // longest pause matters more than capacity; docs/reference/node.md has its options.
            "-XX:+UseSerialGC",
            "-XX:MaxRAMPercentage=70",
            // On a machine above 45 GiB, that percentage would otherwise select 64-bit references.
            "-XX:+UseCompressedOops",
            // Each growth of the heap costs a full collection. Untouched pages use no memory.
            "-Xms1536m",
            "-Xmn96m",
            // A heap that ends below 4 GiB needs no shift to decode a reference; see journal/command-cost.md.
            "-XX:HeapBaseMinAddress=512m",
            "-XX:MetaspaceSize=128m",
            // By default a full collection leaves up to 5% of the old generation as filler, which looks like live
            // arrays.
            "-XX:MarkSweepDeadRatio=0",
            // The default inlining and loop optimization keep a node's only core compiling for minutes.
            "-XX:InlineSmallCode=700",
            "-XX:FreqInlineSize=100",
            "-XX:LoopUnrollLimit=20",
            "-XX:LoopOptsCount=10",
            // A safepoint would write the counters to a mapped file, and can then wait for the disk.
            "-XX:-UsePerfData",
            // By default all threads stop once a second, until the one with the lowest priority has had the core.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:GuaranteedSafepointInterval=60000",
            "-XX:+ExitOnOutOfMemoryError",
            "--enable-native-access=ALL-UNNAMED",
            // SOFAJRaft has old generated code. Only certified peers reach it.
            "-Dcom.google.protobuf.use_unsafe_pre22_gencode",
            // One pool of small chunks for all sockets, and no large buffers kept by each thread.
            "-Dio.grpc.netty.useCustomAllocator=false",
            "-Dio.netty.allocator.type=pooled",
            "-Dio.netty.allocator.maxOrder=7",
            "-Djdk.nio.maxCachedBufferSize=262144",
            "-Djraft.recyclers.maxCapacityPerThread=0",
            "-Dio.netty.leakDetection.level=disabled");

    /** Override {@link #JVM_OPTIONS} for a Linux node that shares neither its core nor its memory with other nodes. */
    public static final List<String> DEDICATED_JVM_OPTIONS = List.of(
            // A book that doubles in a peak leaves about 800 MiB of outgrown arrays; see journal/node-memory.md.
            "-Xms2600m",
            "-Xmn512m",
            // What survives two young collections is market state. Copying it 15 times only lengthens each pause.
            "-XX:MaxTenuringThreshold=2",
            // Commands wait mostly for TLB misses. The first touch of a huge page must not fall into a collection.
            "-XX:+UseTransparentHugePages",
            "-XX:+AlwaysPreTouch",
            // The heap grows inside a full collection, at up to 4 ms per MiB, so it should grow late and in small
            // steps.
            "-XX:MinHeapFreeRatio=20",
            "-XX:ThreadPriorityPolicy=1",
            ThreadPriority.EXECUTION.formatJvmOption(),
            ThreadPriority.BACKGROUND.formatJvmOption(),
            "-XX:CompilerThreadPriority=0",
            "-D" + CompilerPriority.NICE_PROPERTY + "=" + ThreadPriority.EXECUTION.getNice());

    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    /**
     * The content of node.json.
     *
     * @param bindAddress the interface for all three ports; any but a loopback address needs {@code tls}
     * @param dataDirectory absolute, or relative to the bundle
     */
    public record Settings(int formatVersion, String nodeId, String bindAddress, boolean tls, String dataDirectory) {
        public static Settings create(String nodeId, String bindAddress, boolean tls) {
            return new Settings(FORMAT_VERSION, nodeId, bindAddress, tls, "data");
        }
    }

    public static NodeBundle read(Path directory) {
        Path file = directory.resolve(SETTINGS_FILE_NAME);
        try {
            Settings settings = JSON.readValue(file.toFile(), Settings.class);
            if (settings.formatVersion() != FORMAT_VERSION) {
                throw new IOException("formatVersion is " + settings.formatVersion() + ", not " + FORMAT_VERSION);
            }
            file = directory.resolve(INITIAL_STATE_FILE_NAME);
            return new NodeBundle(
                    directory.toAbsolutePath().normalize(),
                    settings,
                    TextFormat.parse(Files.readString(file), ControlState.class));
        } catch (IOException exception) {
            throw new InvalidInputException("cannot read " + file + ": " + exception.getMessage(), exception);
        }
    }

    /** Writes the bundle's files, except for the certificates. */
    public void writeFiles() throws IOException {
        DurableFiles.createPrivateDirectories(directory);
        DurableFiles.writePrivateFile(directory.resolve(SETTINGS_FILE_NAME), JSON.writeValueAsString(settings) + "\n");
        DurableFiles.writePrivateFile(
                directory.resolve(INITIAL_STATE_FILE_NAME), TextFormat.printer().printToString(initialState));
        List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
        if (!resolveBindAddress().isLoopbackAddress()) {
            jvmOptions.removeIf(option -> option.startsWith("-Xm"));
            jvmOptions.addAll(DEDICATED_JVM_OPTIONS);
        }
        DurableFiles.writePrivateFile(getJvmOptionsFile(), String.join("\n", jvmOptions) + "\n");
    }

    /** Records the nodes and shards of {@code state}, for a start with an empty data directory. */
    public void writeMembership(ControlState state) throws IOException {
        ControlState membership = ControlState.newBuilder()
                .addAllMembers(state.getMembersList())
                .addAllShards(state.getShardsList())
                .build();
        DurableFiles.writePrivateFile(
                directory.resolve(MEMBERSHIP_FILE_NAME), TextFormat.printer().printToString(membership));
    }

    /** Returns the state that tells a node without data which peers to ask. */
    ControlState readSeedState() {
        Path file = directory.resolve(MEMBERSHIP_FILE_NAME);
        if (!Files.exists(file)) {
            return initialState;
        }
        try {
            // Without a version it is replaced by a whole state, never by changes on top of it.
            return initialState.toBuilder()
                    .clearVersion()
                    .clearMembers()
                    .clearShards()
                    .mergeFrom(TextFormat.parse(Files.readString(file), ControlState.class))
                    .build();
        } catch (IOException exception) {
            throw new InvalidInputException("cannot read " + file + ": " + exception.getMessage(), exception);
        }
    }

    /** Counts the cells in the recorded membership, which is outdated in a bundle that was copied before a cell was added. */
    public int countCells() {
        return readSeedState().getShardsCount() / CellLayout.CELL_SIZE;
    }

    public String getNodeId() {
        return settings.nodeId();
    }

    public Member getMember() {
        return readSeedState().getMembersList().stream()
                .filter(member -> member.getId().equals(getNodeId()))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(directory.resolve(SETTINGS_FILE_NAME) + ": nodeId '"
                        + getNodeId() + "' is not a member of the cluster"));
    }

    /** Refuses an address that would expose the node without TLS. */
    InetAddress resolveBindAddress() {
        String field = directory.resolve(SETTINGS_FILE_NAME) + ": bindAddress '" + settings.bindAddress() + "'";
        try {
            InetAddress address = InetAddress.getAllByName(settings.bindAddress())[0];
            if (!settings.tls() && !address.isLoopbackAddress()) {
                throw new InvalidInputException(field + " is not a loopback address, so tls must be true");
            }
            return address;
        } catch (UnknownHostException exception) {
            throw new InvalidInputException(field + " cannot be resolved", exception);
        }
    }

    public Path getDataDirectory() {
        return directory.resolve(settings.dataDirectory());
    }

    /** Returns an argument file for the {@code java} command. */
    public Path getJvmOptionsFile() {
        return directory.resolve("jvm.options");
    }

    public @Nullable NodeTls findTls() {
        return settings.tls() ? new NodeTls(directory) : null;
    }

    /** Returns false only for a bundle that a release before 0.4.0 wrote without TLS. */
    public boolean hasPeerCertificate() {
        return settings.tls() || new NodeTls(directory).hasFiles();
    }

    /** Peers use mutual TLS on loopback too. */
    NodeTls getPeerTls() {
        if (!hasPeerCertificate()) {
            throw new InvalidInputException("bundle " + directory + " has no certificate for its peer port; put it or a"
                    + " copy below nodes/ in the cluster's directory, run 'gridmarket cluster renew-certificates' once,"
                    + " and copy each bundle's ca.pem, node.pem and node.key from there");
        }
        return new NodeTls(directory);
    }
}
