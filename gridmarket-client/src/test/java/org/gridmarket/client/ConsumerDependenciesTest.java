package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.NettyChannelBuilder;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.NodeList;

class ConsumerDependenciesTest {
    private static final String NETTY_ARTIFACTS =
            "/project/dependencies/dependency[groupId='io.netty' and not(scope='test')]/artifactId";

    /** A consumer gets the version of the nearest declaration, and none from the dependency management of this project. */
    @Test
    void clientDeclaresEachNettyArtifactThatGrpcDeclares() throws Exception {
        Path grpcJar = Path.of(NettyChannelBuilder.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        List<String> grpcArtifactIds =
                listNettyArtifactIds(Path.of(grpcJar.toString().replaceFirst("\\.jar$", ".pom")));

        assertThat(grpcArtifactIds).isNotEmpty();
        assertThat(listNettyArtifactIds(
                        Path.of(System.getProperty("gridmarket.projectDirectory"), "gridmarket-client/pom.xml")))
                .containsAll(grpcArtifactIds);
    }

    private static List<String> listNettyArtifactIds(Path pomFile) throws Exception {
        NodeList nodes = (NodeList) XPathFactory.newInstance()
                .newXPath()
                .evaluate(
                        NETTY_ARTIFACTS,
                        DocumentBuilderFactory.newInstance()
                                .newDocumentBuilder()
                                .parse(pomFile.toFile()),
                        XPathConstants.NODESET);
        return IntStream.range(0, nodes.getLength())
                .mapToObj(index -> nodes.item(index).getTextContent())
                .toList();
    }
}
