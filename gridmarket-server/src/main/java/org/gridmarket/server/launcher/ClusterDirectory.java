package org.gridmarket.server.launcher;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.control.MemberAddresses;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.server.node.DataDirectory;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.shard.clock.ClockDefinition;
import org.jspecify.annotations.Nullable;

/** The directory that cluster creation writes: cluster.json, a bundle for each node and, with TLS, the authority. */
public record ClusterDirectory(Path path) {
    public ClusterDirectory {
        path = path.toAbsolutePath().normalize();
    }

    public Path getClusterFilePath() {
        return path.resolve(ClusterFile.FILE_NAME);
    }

    public boolean hasCluster() {
        return Files.exists(getBundlesDirectory());
    }

    /** Creates a cluster's files. The bundles appear last and at once, so an interrupted creation leaves no cluster. */
    public void createCluster(ClusterSpecification specification) throws IOException {
        createCluster(specification, null);
    }

    /** Creates a cluster that starts from {@code backup}. It has a new id, so the nodes of the old one cannot join it. */
    public void createCluster(ClusterSpecification specification, @Nullable ClusterBackup backup) throws IOException {
        Path stagingDirectory = getStagingDirectory();
        boolean interrupted = Files.exists(stagingDirectory);
        if (hasCluster() || (Files.exists(getClusterFilePath()) && !interrupted)) {
            throw new InvalidInputException("directory " + path + " already has the files of a cluster");
        }
        String operatorSecret = Tokens.generateSecret();
        ControlState state = specification.createInitialState(operatorSecret);
        int epoch = backup == null ? 0 : backup.computeRestoreEpoch();
        if (backup != null) {
            state = backup.mergeState(state, epoch);
            backup.checkSnapshots();
        }
        createDirectory();
        DurableFiles.deleteRecursively(stagingDirectory);
        boolean tls = specification.usesTls();
        List<NodeBundle> bundles = new ArrayList<>();
        for (Member member : state.getMembersList()) {
            NodeBundle bundle = writeBundle(stagingDirectory, specification, member, state);
            if (backup == null) {
                new DataDirectory(bundle).formatReplicas();
            } else {
                new DataDirectory(bundle).restoreReplicas(backup.getShardsDirectory(), epoch);
            }
            bundles.add(bundle);
        }
        List<ClusterFile.Node> nodes = state.getMembersList().stream()
                .map(member -> describeNode(member, tls, null, List.of()))
                .toList();
        String certificatePem = new ClusterCertificates(path).createAuthority(bundles);
        writeClusterFile(new ClusterFile(operatorSecret, tls ? certificatePem : null, nodes));
        getEpochFile().writeEpoch(epoch);
        DurableFiles.moveAtomically(stagingDirectory, getBundlesDirectory());
    }

    /** Deletes a stopped cluster's nodes and cluster.json. If that is interrupted, the next creation completes it. */
    public void deleteCluster() throws IOException {
        DurableFiles.moveAtomically(getBundlesDirectory(), getStagingDirectory());
        Files.deleteIfExists(getClusterFilePath());
        DurableFiles.deleteRecursively(getStagingDirectory());
    }

    private void requireCluster() {
        if (!hasCluster()) {
            throw new InvalidInputException("directory " + path + " has no cluster");
        }
    }

    public List<NodeBundle> readBundles() {
        requireCluster();
        return ClusterFile.read(getClusterFilePath()).nodes().stream()
                .map(node -> NodeBundle.read(getBundleDirectory(node.id())))
                .toList();
    }

    /**
     * Writes bundles for new nodes, and returns the nodes. It replaces any bundle that an interrupted attempt left, since
     * that node never became a member.
     */
    List<Member> createBundles(ControlState state, List<String> hosts, List<String> sites, int basePort)
            throws IOException {
        NodeBundle template = readBundles().get(0);
        ClusterSpecification specification = new ClusterSpecification(
                hosts,
                sites,
                basePort,
                0,
                ClockDefinition.UTC,
                template.settings().tls());
        if (specification.usesTls() != template.settings().tls()) {
            throw new InvalidInputException(
                    "the cluster has no TLS, so hosts " + hosts + " must be loopback addresses");
        }
        List<Member> members = specification.listNewMembers(state);
        List<NodeBundle> bundles = new ArrayList<>();
        for (Member member : members) {
            DurableFiles.deleteRecursively(getBundleDirectory(member.getId()));
            NodeBundle bundle = writeBundle(getBundlesDirectory(), specification, member, template.initialState());
            bundle.writeMembership(state.toBuilder().addAllMembers(members).build());
            bundles.add(bundle);
        }
        if (template.settings().tls()) {
            new ClusterCertificates(path).certifyNodes(bundles);
        } else {
            addMissingCertificates();
        }
        return members;
    }

    /** Excludes other changes of membership from this directory until the result is closed. Two would choose the same node ids. */
    Closeable lockMembership() throws IOException {
        requireCluster();
        FileChannel channel =
                FileChannel.open(path.resolve("membership.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        boolean isLocked = false;
        try {
            isLocked = channel.tryLock() != null;
        } catch (OverlappingFileLockException exception) {
            // Another thread of this process holds the lock.
        } finally {
            if (!isLocked) {
                channel.close();
            }
        }
        if (!isLocked) {
            throw new InvalidInputException(
                    "another command is adding or removing nodes in " + path + "; repeat this one after it has ended");
        }
        return channel;
    }

    /** Brings cluster.json and the bundles to the membership in {@code state}. */
    void updateMembership(ControlState state) throws IOException {
        ClusterFile file = ClusterFile.read(getClusterFilePath());
        Map<String, ClusterFile.Node> nodesById =
                file.nodes().stream().collect(Collectors.toMap(ClusterFile.Node::id, node -> node));
        List<ClusterFile.Node> nodes = state.getMembersList().stream()
                .map(member -> nodesById.getOrDefault(
                        member.getId(), describeNode(member, file.caCertificate() != null, null, List.of())))
                .toList();
        writeClusterFile(new ClusterFile(file.operatorToken(), file.caCertificate(), nodes));
        for (NodeBundle bundle : readBundles()) {
            bundle.writeMembership(state);
        }
    }

    /** Gives every bundle a new key and certificate. A new authority also invalidates all earlier certificates. */
    public void renewCertificates(boolean replacesAuthority) throws IOException {
        addMissingCertificates();
        ClusterFile file = ClusterFile.read(getClusterFilePath());
        ClusterCertificates certificates = new ClusterCertificates(path);
        String certificatePem = replacesAuthority
                ? certificates.createAuthority(readBundles())
                : certificates.renewAuthority(readBundles());
        writeClusterFile(new ClusterFile(
                file.operatorToken(), file.caCertificate() == null ? null : certificatePem, file.nodes()));
    }

    /** Certifies the bundles that an earlier release wrote without TLS. That release ignores the new files. Processes may call it at once. */
    public void addMissingCertificates() throws IOException {
        if (listUncertifiedBundles().isEmpty()) {
            return;
        }
        try (FileChannel channel = FileChannel.open(
                        path.resolve("certificates.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock lock = channel.lock()) {
            List<NodeBundle> bundles = listUncertifiedBundles();
            ClusterCertificates certificates = new ClusterCertificates(path);
            if (!certificates.hasAuthority() && bundles.equals(readRemainingBundles())) {
                certificates.createAuthority(bundles);
            } else if (!bundles.isEmpty()) {
                certificates.certifyNodes(bundles);
            }
        }
    }

    /** Returns the directory that holds {@code bundle}, if there is one. */
    public static Optional<ClusterDirectory> findOwner(NodeBundle bundle) {
        return Optional.of(new ClusterDirectory(bundle.directory().resolve("../..")))
                .filter(directory -> directory.ownsBundle(bundle));
    }

    private List<NodeBundle> listUncertifiedBundles() {
        return readRemainingBundles().stream()
                .filter(bundle -> !bundle.hasPeerCertificate())
                .toList();
    }

    /** Returns an epoch for a forced recovery, above {@code knownEpoch} and above every epoch that this directory has issued. */
    public int issueEpoch(int knownEpoch) throws IOException {
        if (!hasCluster()) {
            throw new InvalidInputException(
                    "directory " + path + " has no cluster; name the one that created its bundles");
        }
        return getEpochFile().issueEpoch(knownEpoch);
    }

    public boolean hasIssuedEpochSince(Instant time) throws IOException {
        return getEpochFile().hasChangedSince(time);
    }

    /** Makes the stopped node of {@code bundle} the only member of its shards in a new epoch. Returns whether cluster.json has a new operator token. */
    public boolean forceRecovery(NodeBundle bundle) throws IOException, InterruptedException {
        return forceRecovery(bundle, countCells());
    }

    /** As {@link #forceRecovery(NodeBundle)}, but the recovery waits for {@code cellCount} cells. */
    public boolean forceRecovery(NodeBundle bundle, int cellCount) throws IOException, InterruptedException {
        DataDirectory data = new DataDirectory(bundle);
        Optional<String> secret = data.forceRecovery(issueEpoch(data.readEpoch()), cellCount);
        secret.ifPresent(this::setOperatorToken);
        return secret.isPresent();
    }

    /** Counts the cells that this directory has created. The bundle of a removed node may still list a removed cell. */
    public int countCells() {
        List<String> memberIds = ClusterFile.read(getClusterFilePath()).nodes().stream()
                .map(ClusterFile.Node::id)
                .toList();
        return readRemainingBundles().stream()
                .filter(bundle -> memberIds.contains(bundle.getNodeId()))
                .mapToInt(NodeBundle::countCells)
                .max()
                .orElse(0);
    }

    /** Returns whether this directory created the cluster of {@code bundle}. */
    public boolean ownsBundle(NodeBundle bundle) {
        return hasCluster()
                && Files.exists(getClusterFilePath())
                && readRemainingBundles().stream()
                        .map(remaining -> remaining.initialState().getClusterId())
                        .distinct()
                        .toList()
                        .equals(List.of(bundle.initialState().getClusterId()));
    }

    /** Skips what is no readable bundle, because a recovery must not need the files of lost nodes or of other hosts. */
    private List<NodeBundle> readRemainingBundles() {
        try {
            return DurableFiles.listDirectory(getBundlesDirectory()).stream()
                    .flatMap(directory -> tryReadBundle(directory).stream())
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list " + getBundlesDirectory(), exception);
        }
    }

    private static Optional<NodeBundle> tryReadBundle(Path directory) {
        try {
            return Optional.of(NodeBundle.read(directory));
        } catch (InvalidInputException exception) {
            return Optional.empty();
        }
    }

    private void setOperatorToken(String secret) {
        ClusterFile file = ClusterFile.read(getClusterFilePath());
        writeClusterFile(new ClusterFile(secret, file.caCertificate(), file.nodes()));
    }

    private EpochFile getEpochFile() {
        return new EpochFile(path.resolve("recovery-epoch"));
    }

    public Path getBundleDirectory(String nodeId) {
        return getBundlesDirectory().resolve(nodeId);
    }

    static ClusterFile.Node describeNode(
            Member member, boolean tls, @Nullable String dataDirectory, List<String> command) {
        return new ClusterFile.Node(
                member.getId(),
                null,
                MemberAddresses.formatHttpUrl(member, tls),
                MemberAddresses.formatGrpcAddress(member),
                dataDirectory,
                command);
    }

    private Path getBundlesDirectory() {
        return path.resolve("nodes");
    }

    private Path getStagingDirectory() {
        return path.resolve("nodes.incomplete");
    }

    private void createDirectory() {
        try {
            if (!Files.isDirectory(path)) {
                Files.createDirectories(path);
            }
        } catch (IOException exception) {
            throw new InvalidInputException("cannot create the directory " + path + ": " + exception, exception);
        }
    }

    private static NodeBundle writeBundle(
            Path bundlesDirectory, ClusterSpecification specification, Member member, ControlState initialState)
            throws IOException {
        NodeBundle.Settings settings = NodeBundle.Settings.create(
                member.getId(), specification.getBindAddress(member), specification.usesTls());
        NodeBundle bundle = new NodeBundle(bundlesDirectory.resolve(member.getId()), settings, initialState);
        bundle.writeFiles();
        return bundle;
    }

    /** Atomically replaces {@code cluster.json} with a file that only its owner can read. */
    void writeClusterFile(ClusterFile file) {
        try {
            DurableFiles.writePrivateFile(getClusterFilePath(), file.toJson());
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + getClusterFilePath(), exception);
        }
    }
}
