package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gridmarket.client.ChargeStream;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.InvoiceOwnerServiceGrpc;
import org.gridmarket.protocol.v1.ListInvoiceOwnersRequest;
import org.gridmarket.server.node.DataDirectory;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The invoices of devices without an aggregator id, while their tokens change. */
@Timeout(120)
class PrefixInvoiceTest {
    private static final long SLOT_MILLIS = Duration.ofMinutes(30).toMillis();

    @Test
    void chargesStayWithTheTokenOfTheirTime(@TempDir Path directory) throws Exception {
        ClockDefinition clock = new ClockDefinition(true, TestClusters.CLOCK.startMillis(), 600);
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, clock);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            long expiresMillis = System.currentTimeMillis() + 5000;
            TestClusters.createToken(operator, createScope("expired").setExpiresMillis(expiresMillis));
            GridClient first = TestClusters.createToken(operator, createScope("first"));
            await().until(() -> System.currentTimeMillis() > expiresMillis + 1000);
            long startMillis =
                    (operator.getQueries().getClock().join().getMarketMillis() / SLOT_MILLIS + 3) * SLOT_MILLIS;
            OrderTerms terms = new OrderTerms(
                    Side.BUY,
                    1000,
                    startMillis,
                    startMillis + SLOT_MILLIS,
                    7000,
                    ServiceLevel.GOLD,
                    OrderTerms.NO_LIMIT_PRICE);
            TestClusters.assertDecided(first.submitNext(CommandRequest.place("ev-1", "order", terms))
                    .join());
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> operator.getQueries().listShards().join().values().stream()
                            .allMatch(shard -> shard.marketMillis() >= startMillis + SLOT_MILLIS));
            Set<String> invoiceIds = readInvoiceIds(operator, startMillis);

            TestClusters.revokeToken(operator, "first");
            GridClient second = TestClusters.createToken(operator, createScope("second"));

            assertThat(List.of(invoiceIds, readInvoiceIds(operator, startMillis)))
                    .containsOnly(Set.of("first"));
            assertThat(readInvoiceIds(second, startMillis)).containsExactly("(earlier)");

            TestClusters.revokeToken(operator, "expired");
            GridClient renewed = TestClusters.createToken(operator, createScope("expired"));
            GridClient restored = TestClusters.createToken(operator, createScope("first"));

            assertThat(readInvoiceIds(renewed, startMillis))
                    .as("a token whose name covered the device only before the charge")
                    .containsExactly("(earlier)");
            assertThat(readInvoiceIds(restored, startMillis)).containsExactly("first");
        }
    }

    /** An earlier release stored a token without market times. */
    @Test
    void storedTokenLeavesTheInvoicesAtItsExpiry(@TempDir Path directory) throws Exception {
        ClusterDirectory files = new ClusterDirectory(directory);
        files.createCluster(new ClusterSpecification(
                Collections.nCopies(3, LoopbackPorts.HOST),
                LoopbackPorts.findFreeRange(9),
                0,
                TestClusters.CLOCK,
                false));
        Token token = Tokens.createToken(
                createScope("stored")
                        .setExpiresMillis(System.currentTimeMillis() - 3_600_000)
                        .build(),
                "secret");
        for (NodeBundle bundle : files.readBundles()) {
            NodeBundle stored = new NodeBundle(
                    bundle.directory(),
                    bundle.settings(),
                    bundle.initialState().toBuilder().addTokens(token).build());
            stored.writeFiles();
            DurableFiles.deleteRecursively(stored.getDataDirectory());
            new DataDirectory(stored).formatReplicas();
        }

        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(directory), TestClusters.SCENARIO);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            await().atMost(Duration.ofSeconds(20))
                    .untilAsserted(() -> assertThat(operator.callAnyNode(
                                            InvoiceOwnerServiceGrpc.getListInvoiceOwnersMethod(),
                                            ListInvoiceOwnersRequest.getDefaultInstance())
                                    .join()
                                    .getPrefixTokens(0)
                                    .getEndMillis())
                            .isBetween(1L, TestClusters.CLOCK.startMillis()));
        }
    }

    private static TokenScope.Builder createScope(String name) {
        return TokenScope.newBuilder()
                .setName(name)
                .setRole(TokenScope.Role.AGGREGATOR)
                .addDeviceIdPrefixes("ev");
    }

    private static Set<String> readInvoiceIds(GridClient client, long startMillis) {
        ChargeStream charges = ChargeStream.open(client, startMillis, startMillis + SLOT_MILLIS, false)
                .join();
        Set<String> invoiceIds = new HashSet<>();
        while (charges.hasNextPage()) {
            charges.readPage(Runnable::run).join().forEach(charge -> invoiceIds.add(charge.invoiceId()));
        }
        return invoiceIds;
    }
}
