package org.gridmarket.server.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.server.security.CertificateAuthority;
import org.gridmarket.server.security.CertificateAuthority.Credentials;
import org.gridmarket.server.security.NodeTls;

/** The certificate authority in a cluster's directory. */
record ClusterCertificates(Path directory) {
    private static final String CERTIFICATE_FILE_NAME = "ca.pem";
    private static final String KEY_FILE_NAME = "ca.key";

    /** Certifies {@code bundles} with a new authority, and returns its certificate. */
    String createAuthority(List<NodeBundle> bundles) throws IOException {
        return storeAuthority(new CertificateAuthority(getClusterId(bundles)), bundles);
    }

    /** Extends the authority's validity, certifies {@code bundles} again, and returns its certificate. */
    String renewAuthority(List<NodeBundle> bundles) throws IOException {
        return storeAuthority(loadAuthority(getClusterId(bundles)), bundles);
    }

    boolean hasAuthority() {
        return Files.exists(directory.resolve(KEY_FILE_NAME));
    }

    void certifyNodes(List<NodeBundle> bundles) throws IOException {
        CertificateAuthority authority = loadAuthority(getClusterId(bundles));
        String certificatePem = Files.readString(directory.resolve(CERTIFICATE_FILE_NAME));
        for (NodeBundle bundle : bundles) {
            Credentials credentials = authority.issueNodeCredentials(
                    bundle.getNodeId(), bundle.getMember().getHost());
            new NodeTls(bundle.directory()).writeFiles(certificatePem, credentials);
        }
    }

    private String storeAuthority(CertificateAuthority authority, List<NodeBundle> bundles) throws IOException {
        Credentials credentials = authority.getCredentials();
        DurableFiles.writePrivateFile(directory.resolve(CERTIFICATE_FILE_NAME), credentials.certificatePem());
        DurableFiles.writePrivateFile(directory.resolve(KEY_FILE_NAME), credentials.privateKeyPem());
        certifyNodes(bundles);
        return credentials.certificatePem();
    }

    private CertificateAuthority loadAuthority(String clusterId) {
        try {
            return CertificateAuthority.load(
                    clusterId,
                    new Credentials(
                            Files.readString(directory.resolve(CERTIFICATE_FILE_NAME)),
                            Files.readString(directory.resolve(KEY_FILE_NAME))));
        } catch (IOException exception) {
            throw new InvalidInputException(
                    "cannot read the certificate authority in " + directory + ": " + exception, exception);
        }
    }

    private static String getClusterId(List<NodeBundle> bundles) {
        return bundles.get(0).initialState().getClusterId();
    }
}
