package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRenewalTest {
    @Test
    void keyOfAnEarlierAuthoritySignsNothing(@TempDir Path directory) throws IOException {
        ClusterDirectory files = new ClusterDirectory(directory);
        List<String> hosts = Collections.nCopies(3, LoopbackPorts.HOST);
        ClusterSpecification specification = new ClusterSpecification(hosts, 7400, 0, TestClusters.CLOCK, true);
        files.createCluster(specification);
        String offlineKey = Files.readString(directory.resolve("ca.key"));
        files.renewCertificates(true);
        String authorityCertificate = Files.readString(directory.resolve("ca.pem"));
        Files.writeString(directory.resolve("ca.key"), offlineKey);

        assertThatThrownBy(() -> files.renewCertificates(false))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("does not belong to the certificate");
        assertThatThrownBy(() -> files.createBundles(files.readBundles().get(0).initialState(), hosts, List.of(), 7400))
                .hasMessageContaining("does not belong to the certificate");
        assertThat(directory.resolve("ca.pem")).hasContent(authorityCertificate);
    }
}
