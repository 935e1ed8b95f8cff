package org.gridmarket.server.launcher;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.server.control.MemberAddresses;
import org.gridmarket.server.node.DataDirectory;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.server.security.CertificateAuthority;
import org.gridmarket.server.security.NodeTls;
import org.gridmarket.server.security.PrivateFiles;
import org.gridmarket.server.security.Tokens;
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
        Path stagingDirectory = getStagingDirectory();
        boolean interrupted = Files.exists(stagingDirectory);
        if (hasCluster() || (Files.exists(getClusterFilePath()) && !interrupted)) {
            throw new InvalidInputException("directory " + path + " already has the files of a cluster");
        }
        String operatorSecret = Tokens.generateSecret();
        ControlState state = specification.createInitialState(operatorSecret);
        createDirectory();
        if (interrupted) {
            MoreFiles.deleteRecursively(stagingDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        boolean tls = specification.usesTls();
        for (Member member : state.getMembersList()) {
            NodeBundle.Settings settings =
                    NodeBundle.Settings.create(member.getId(), specification.getBindAddress(member), tls);
            NodeBundle bundle = new NodeBundle(stagingDirectory.resolve(member.getId()), settings, state);
            bundle.writeFiles();
            new DataDirectory(bundle).formatReplicas();
        }
        List<ClusterFile.Node> nodes = state.getMembersList().stream()
                .map(member -> describeNode(member, tls, null, List.of()))
                .toList();
        new ClusterFile(operatorSecret, tls ? issueCertificates(state, stagingDirectory) : null, nodes)
                .write(getClusterFilePath());
        PrivateFiles.moveAtomically(stagingDirectory, getBundlesDirectory());
    }

    /** Deletes a stopped cluster's nodes and cluster.json. If that is interrupted, the next creation completes it. */
    public void deleteCluster() throws IOException {
        PrivateFiles.moveAtomically(getBundlesDirectory(), getStagingDirectory());
        Files.deleteIfExists(getClusterFilePath());
        MoreFiles.deleteRecursively(getStagingDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    public List<NodeBundle> readBundles() {
        if (!hasCluster()) {
            throw new InvalidInputException("directory " + path + " has no cluster");
        }
        NodeBundle first = NodeBundle.read(getBundleDirectory(ClusterSpecification.formatNodeId(0)));
        return first.initialState().getMembersList().stream()
                .map(member -> NodeBundle.read(getBundleDirectory(member.getId())))
                .toList();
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

    /** Returns the authority's certificate. */
    private String issueCertificates(ControlState state, Path bundlesDirectory) throws IOException {
        CertificateAuthority authority = new CertificateAuthority(state.getClusterId());
        String certificatePem = authority.getCredentials().certificatePem();
        PrivateFiles.writeAtomically(path.resolve("ca.pem"), certificatePem);
        PrivateFiles.writeAtomically(
                path.resolve("ca.key"), authority.getCredentials().privateKeyPem());
        for (Member member : state.getMembersList()) {
            new NodeTls(bundlesDirectory.resolve(member.getId()))
                    .writeFiles(certificatePem, authority.issueNodeCredentials(member.getId(), member.getHost()));
        }
        return certificatePem;
    }
}
