package org.gridmarket.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gridmarket.control.ControlDirectory;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.TokenRecovery;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.RecoveryStart;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.replication.ReplicaDirectories;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.shard.ShardDirectory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a node writes. A running node holds a lock on one of its files, which contains its process id. */
public final class DataDirectory {
    /** A killed process releases its lock a moment later, and {@link #findProcess} holds it briefly. */
    private static final int LOCK_ATTEMPT_COUNT = 20;

    private static final long LOCK_RETRY_MILLIS = 100;
    private static final long WRITE_RETRY_MILLIS = 2000;
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);

    @FunctionalInterface
    private interface Write {
        void run() throws IOException;
    }

    private final NodeBundle bundle;
    private final Path path;
    private final Path lockFile;

    public DataDirectory(NodeBundle bundle) {
        this.bundle = bundle;
        path = bundle.getDataDirectory();
        lockFile = path.resolve("node.lock");
    }

    /** Creates the node's empty replicas of a new cluster. Only cluster creation calls it: a node never bootstraps. */
    public void formatReplicas() throws IOException {
        createReplicas(null, 0);
    }

    /** As {@link #formatReplicas}, but the market shards start {@code epoch} from their snapshots in {@code backupShardsDirectory}. */
    public void restoreReplicas(Path backupShardsDirectory, int epoch) throws IOException {
        createReplicas(backupShardsDirectory, epoch);
    }

    private void createReplicas(@Nullable Path backupShardsDirectory, int epoch) throws IOException {
        DurableFiles.createPrivateDirectories(path);
        checkIdentity();
        getControlDirectory().writeInitialState(bundle.initialState());
        for (ShardAssignment shard : new ControlView(bundle.initialState()).listShardsOfNode(bundle.getNodeId())) {
            Path logDirectory = getLogDirectory(shard.getId());
            Set<String> memberIds = Set.copyOf(shard.getReplicaNodeIdsList());
            if (backupShardsDirectory == null || shard.getId() == CellLayout.CONTROL_SHARD_ID) {
                ReplicaDirectories.format(logDirectory, bundle.getNodeId(), memberIds);
            } else {
                Path source =
                        ShardDirectory.of(backupShardsDirectory, shard.getId()).getLogDirectory();
                ReplicaDirectories.restoreReplica(source, logDirectory, bundle.getNodeId(), memberIds, epoch);
            }
        }
    }

    /** Returns the last log index of each replica that a stopped node has data for, by shard id. */
    public Map<Integer, Long> readLastIndexes() throws IOException {
        List<Integer> shardIds = new ArrayList<>(ShardDirectory.listShardIds(getShardsDirectory()));
        shardIds.add(CellLayout.CONTROL_SHARD_ID);
        Map<Integer, Long> indexesByShardId = new TreeMap<>();
        for (int shardId : shardIds) {
            indexesByShardId.put(shardId, ReplicaDirectories.readLastIndex(getLogDirectory(shardId)));
        }
        indexesByShardId.values().removeIf(index -> index == 0);
        return indexesByShardId;
    }

    /** Returns the highest recovery epoch that the replicas of a stopped node have seen. */
    public int readEpoch() throws IOException {
        int epoch = 0;
        for (int shardId : readLastIndexes().keySet()) {
            epoch = Math.max(epoch, ReplicaDirectories.readEpoch(getLogDirectory(shardId)));
        }
        return epoch;
    }

    /**
     * Makes a stopped node the only member of each of its shards. Entries that it lacks are lost.
     *
     * @param epoch from {@code ClusterDirectory.issueEpoch}
     * @param cellCount the cells that must list their markets before the control shard's cell decides anything
     * @return the secret of a new operator token if the control shard was among them. Every other token is then refused
     */
    public Optional<String> forceRecovery(int epoch, int cellCount) throws IOException, InterruptedException {
        try (Closeable lock = acquireLock()) {
            InputBounds.checkRange(
                    "the epoch of a recovery of " + bundle.getNodeId(),
                    epoch,
                    readEpoch() + 1L,
                    RecoveryEpochs.MAX_EPOCH);
            Optional<String> operatorSecret = Optional.empty();
            for (int shardId : readLastIndexes().keySet()) {
                if (shardId == CellLayout.CONTROL_SHARD_ID) {
                    operatorSecret = Optional.of(recoverControlShard(epoch, cellCount));
                } else {
                    ReplicaDirectories.forceRecovery(getLogDirectory(shardId), epoch);
                }
            }
            return operatorSecret;
        }
    }

    private String recoverControlShard(int epoch, int cellCount) throws IOException {
        String secret = TokenRecovery.generateSecret(epoch);
        TokenScope scope = TokenScope.newBuilder()
                .setName("recovery-" + epoch)
                .setRole(TokenScope.Role.OPERATOR)
                .build();
        getControlDirectory()
                .forceRecovery(
                        bundle.initialState(),
                        RecoveryStart.newBuilder()
                                .setEpoch(epoch)
                                .setCellCount(cellCount)
                                .setOperatorToken(Tokens.createToken(scope, secret))
                                .build());
        return secret;
    }

    private Path getLogDirectory(int shardId) {
        return shardId == CellLayout.CONTROL_SHARD_ID
                ? getControlDirectory().getLogDirectory()
                : ShardDirectory.of(getShardsDirectory(), shardId).getLogDirectory();
    }

    /**
     * Returns the process that runs the node, however it was started. Must not be called in that process, because
     * closing any channel to a file releases all of the process's locks on it.
     */
    public Optional<ProcessHandle> findProcess() throws IOException {
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
            String processId = "";
            for (int attempt = 0; attempt < LOCK_ATTEMPT_COUNT; attempt++) {
                processId = Files.readString(lockFile).strip();
                if (processId.isEmpty() || tryLock(channel)) {
                    return Optional.empty();
                }
                Optional<ProcessHandle> process =
                        ProcessHandle.of(Long.parseLong(processId)).filter(this::mayHoldLock);
                if (process.isPresent()) {
                    return process;
                }
                // The process may be exiting, or a new one may not have written its id yet.
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(LOCK_RETRY_MILLIS));
            }
            throw new IOException("data directory " + path + " is in use by process " + processId
                    + " of another container or host; run the command there");
        } catch (NoSuchFileException exception) {
            return Optional.empty();
        }
    }

    /** Returns false if Linux shows that {@code process} has not opened the lock file, and so only shares the id of the node's. */
    private boolean mayHoldLock(ProcessHandle process) {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc", String.valueOf(process.pid()), "fd"))) {
            return descriptors.anyMatch(this::isLockFile);
        } catch (IOException | UncheckedIOException exception) {
            return true;
        }
    }

    private boolean isLockFile(Path descriptor) {
        try {
            return Files.isSameFile(descriptor, lockFile);
        } catch (IOException exception) {
            // The process has closed that descriptor.
            return false;
        }
    }

    ControlDirectory getControlDirectory() {
        return new ControlDirectory(path.resolve("control"));
    }

    Path getShardsDirectory() {
        return path.resolve("shards");
    }

    /** Creates the directory if it is missing, and locks it until the result is closed. */
    Closeable acquireLock() throws IOException, InterruptedException {
        if (!Files.isDirectory(path)) {
            DurableFiles.createPrivateDirectories(path);
        }
        retryUntilWritten(this::checkIdentity);
        FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        for (int attempt = 1; !tryLock(channel); attempt++) {
            if (attempt == LOCK_ATTEMPT_COUNT) {
                channel.close();
                throw new InvalidInputException("data directory " + path + " is in use by process "
                        + Files.readString(lockFile).strip());
            }
            Thread.sleep(LOCK_RETRY_MILLIS);
        }
        // A fixed width lets the write reuse the file's block, so it also succeeds on a full disk.
        String processId = String.format("%-19s%n", ProcessHandle.current().pid());
        retryUntilWritten(() -> channel.write(StandardCharsets.US_ASCII.encode(processId), 0));
        return channel;
    }

    /** Waits for a full or failing disk, as a replica does. A file that cannot be opened is a configuration error. */
    private void retryUntilWritten(Write write) throws IOException, InterruptedException {
        while (true) {
            try {
                write.run();
                return;
            } catch (FileSystemException exception) {
                throw exception;
            } catch (IOException exception) {
                LOGGER.error(
                        "Cannot write to {}; retrying in {} ms: {}", path, WRITE_RETRY_MILLIS, exception.toString());
                Thread.sleep(WRITE_RETRY_MILLIS);
            }
        }
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException exception) {
            return false;
        }
    }

    private void checkIdentity() throws IOException {
        Path identityFile = path.resolve("identity");
        String expected =
                bundle.getNodeId() + " of cluster " + bundle.initialState().getClusterId();
        String actual = Files.exists(identityFile)
                ? Files.readString(identityFile, StandardCharsets.ISO_8859_1).strip()
                : "";
        if (actual.isEmpty()) {
            DurableFiles.writePrivateFile(identityFile, expected + "\n");
        } else if (!actual.equals(expected)) {
            throw new InvalidInputException(
                    "data directory " + path + " belongs to " + actual + ", not to " + expected);
        }
    }
}
