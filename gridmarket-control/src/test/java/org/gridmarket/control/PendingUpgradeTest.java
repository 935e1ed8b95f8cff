package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.control.UpgradeReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingUpgradeTest {
    private static final Token STORED_TOKEN = createToken("stored");
    private static final ControlView PENDING = new ControlView(ControlState.newBuilder()
            .setFormatVersion(1)
            .setVersion(1)
            .addTokens(STORED_TOKEN.toBuilder().setUnconfirmedEpoch(1))
            .build());

    @Test
    void createsNoTokenWhoseRestrictionsTheEarlierReleaseMayIgnore() {
        Token.Builder expired = createToken("new").toBuilder();
        expired.getScopeBuilder().setExpiresMillis(1);

        for (Token token : List.of(createToken("new"), expired.build())) {
            assertThatThrownBy(() -> ControlChanges.createToken(PENDING, token))
                    .hasMessageContaining(UpgradeGate.PENDING_UPGRADE);
        }
        ControlChanges.createToken(PENDING.applyChange(UpgradeGate.completeUpgrade(PENDING)), createToken("new"));
    }

    @Test
    void revokesAndConfirmsStoredTokens() {
        assertThatNoException().isThrownBy(() -> {
            UpgradeGate.checkChange(
                    PENDING,
                    ControlChanges.startChange(PENDING)
                            .addRemovedTokenNames("stored")
                            .build());
            UpgradeGate.checkChange(
                    PENDING,
                    ControlChanges.startChange(PENDING).addTokens(STORED_TOKEN).build());
        });
    }

    /** Node "a" has the market "local". Node "b" has "child" and "grandchild". */
    @ParameterizedTest
    @CsvSource({"child, 525, true", "child, 526, false", "local, 2000, true"})
    void waitsWhileInterdependentMarketsDoNotFitTheirAncestorsNode(
            String interdependentId, long usedBytes, boolean isReady) {
        ControlState.Builder state = PENDING.getState().toBuilder();
        state.addShardsBuilder().setId(1).addReplicaNodeIds("a");
        state.addShardsBuilder().setId(2).addReplicaNodeIds("b");
        state.addMarketsBuilder().setShardId(1).getMarketBuilder().setId("local");
        state.addMarketsBuilder().setShardId(2).getMarketBuilder().setId("child");
        state.addMarketsBuilder()
                .setShardId(2)
                .getMarketBuilder()
                .setId("grandchild")
                .setParentId("child");
        NodeStatus.Builder node = NodeStatus.newBuilder()
                .setReachable(true)
                .setRulesVersion(MarketShard.RULES_VERSION)
                .setMemoryLimitBytes(1000)
                .setMemoryUsedBytes(usedBytes);
        ClusterStatus status = ClusterStatus.newBuilder()
                .addNodes(node.clone()
                        .setMember(Member.newBuilder().setId("a"))
                        .putUpgradeReports(
                                1,
                                UpgradeReport.newBuilder()
                                        .addInterdependentMarketIds(interdependentId)
                                        .build()))
                .addNodes(node.clone()
                        .setMember(Member.newBuilder().setId("b"))
                        .putUpgradeReports(
                                2,
                                UpgradeReport.newBuilder()
                                        .putMemoryBytesByMarketId("child", 100)
                                        .putMemoryBytesByMarketId("grandchild", 500)
                                        .build()))
                .build();

        assertThat(UpgradeGate.isClusterReady(new ControlView(state.build()), status))
                .isEqualTo(isReady);
    }

    private static Token createToken(String name) {
        return Tokens.createToken(
                TokenScope.newBuilder()
                        .setName(name)
                        .setRole(TokenScope.Role.OPERATOR)
                        .addPermissions(TokenScope.Permission.BILLING)
                        .build(),
                name);
    }
}
