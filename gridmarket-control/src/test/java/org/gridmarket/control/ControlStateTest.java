package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.ControlUpdate;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.control.TokenScope.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControlStateTest {
    private static final ControlView INITIAL = new ControlView(ControlState.newBuilder()
            .setRulesVersion(MarketShard.RULES_VERSION)
            .setFormatVersion(ControlView.FORMAT_VERSION)
            .setVersion(1)
            .addAllShards(CellLayout.assignShards(List.of("a", "b", "c"), 0))
            .addTokens(createToken("operator", Role.OPERATOR))
            .build());
    private static final MarketDefinition ROOT = MarketDefinition.newBuilder()
            .setId("g")
            .setKind(MarketDefinition.Kind.GSP)
            .build();

    @TempDir
    Path directory;

    @Test
    void onlyTheFirstOfTwoConcurrentChangesApplies() {
        ControlView view =
                INITIAL.applyChange(ControlChanges.createToken(INITIAL, createToken("second", Role.OPERATOR)));
        ControlChange revokeFirst = ControlChanges.revokeToken(view, "operator");
        ControlChange revokeSecond = ControlChanges.revokeToken(view, "second");

        ControlView result = view.applyChange(revokeFirst).applyChange(revokeSecond);

        assertThat(result.getState().getTokensList()).containsExactly(createToken("second", Role.OPERATOR));
        assertThatThrownBy(() -> ControlChanges.revokeToken(result, "second"))
                .hasMessageContaining("last operator token");
    }

    @Test
    void tokenThatExpiresOrCannotAdministerDoesNotReplaceTheLastOperator() {
        ControlView view = INITIAL;
        for (TokenScope.Builder scope : List.of(
                TokenScope.newBuilder().setName("expiring").setExpiresMillis(System.currentTimeMillis() + 3_600_000),
                TokenScope.newBuilder().setName("limited").addPermissions(TokenScope.Permission.LIMITS))) {
            Token token = Tokens.createToken(scope.setRole(Role.OPERATOR).build(), scope.getName());
            view = view.applyChange(ControlChanges.createToken(view, token));
        }
        ControlView result = view;

        assertThatThrownBy(() -> ControlChanges.revokeToken(
                        result, INITIAL.getState().getTokens(0).getScope().getName()))
                .hasMessageContaining("last operator token");
    }

    @Test
    void aLoadResumesOnlyWithTheSameScenarioAndFixesTheSlotLength() {
        ControlView view = INITIAL.applyChange(ControlChanges.beginLoad(INITIAL, List.of(ROOT), 7));

        assertThat(ControlChanges.beginLoad(view, List.of(ROOT), 7)).isEqualTo(ControlChanges.NONE);
        assertThatThrownBy(() -> ControlChanges.beginLoad(view, List.of(ROOT), 8))
                .hasMessageContaining("another network");
        assertThatThrownBy(() -> ControlChanges.setParameters(view, Map.of("slot_minutes", 15L)))
                .hasMessageContaining("slot_minutes cannot change");
    }

    @Test
    void invalidNetworksAndTokensAreRefused() {
        MarketDefinition ownParent = ROOT.toBuilder().setParentId("g").build();

        assertThatThrownBy(() -> ControlChanges.beginLoad(INITIAL, List.of(ownParent), 7))
                .hasMessageContaining("cycle");
        assertThatThrownBy(() -> ControlChanges.createToken(INITIAL, createToken("operator", Role.READ_ONLY)))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> createToken("unscoped", Role.AGGREGATOR))
                .hasMessageContaining("without an aggregatorId (--aggregator-id) or deviceIdPrefixes");
        assertThatThrownBy(() -> createToken("unset", Role.ROLE_UNSPECIFIED)).hasMessageContaining("unknown role");
    }

    @Test
    void aFollowerReceivesRecentChangesOrElseTheWholeState() {
        ControlCache source = openCache("source");
        ControlCache follower = openCache("follower");
        addToken(source, "first");
        ControlUpdate changes = source.getUpdate(1);
        ControlUpdate oldState = await().atMost(Duration.ofSeconds(60))
                .pollInSameThread()
                .until(() -> openCache("source"), ControlCache::isPopulated)
                .getUpdate(1);
        CompletableFuture<Void> longPoll = follower.awaitNewerVersion(2, 60_000);

        assertThat(changes.hasState()).isFalse();
        assertThat(oldState.getState()).isEqualTo(source.getView().getState());
        follower.applyUpdate(changes);
        assertThat(longPoll).isNotDone();

        addToken(source, "second");
        follower.applyUpdate(source.getUpdate(1));
        follower.applyUpdate(oldState);
        assertThat(longPoll).isDone();
        assertThat(follower.getView().getState()).isEqualTo(source.getView().getState());
    }

    @Test
    void viewThatARecoveryReplacedSurvivesARestartAndASecondRecovery() {
        ControlState lost;
        try (ControlCache cache = openCache("cache")) {
            addToken(cache, "lost");
            lost = cache.getView().getState();

            for (int epoch = 1; epoch <= 2; epoch++) {
                long version = ControlReplica.computeFirstVersion(INITIAL.getState(), epoch);
                cache.applyUpdate(ControlUpdate.newBuilder()
                        .setState(ControlReplica.skipVersions(INITIAL.getState(), version))
                        .build());
            }
        }

        assertThat(openCache("cache").findViewBeforeRecovery().getState()).isEqualTo(lost);
    }

    @Test
    void aDamagedCacheFileCountsAsMissing() throws IOException {
        try (ControlCache cache = openCache("cache")) {
            addToken(cache, "first");
        }
        assertThat(openCache("cache").isPopulated()).isTrue();

        byte[] content = Files.readAllBytes(directory.resolve("cache"));
        content[content.length / 2] ^= 1;
        Files.write(directory.resolve("cache"), content);

        assertThat(openCache("cache").isPopulated()).isFalse();
    }

    private ControlCache openCache(String fileName) {
        return new ControlCache(directory.resolve(fileName), INITIAL.getState());
    }

    private static void addToken(ControlCache cache, String name) {
        ControlChange change = ControlChanges.createToken(cache.getView(), createToken(name, Role.READ_ONLY));
        cache.applyUpdate(ControlUpdate.newBuilder().addChanges(change).build());
    }

    private static Token createToken(String name, Role role) {
        return Tokens.createToken(
                TokenScope.newBuilder().setName(name).setRole(role).build(), "secret of " + name);
    }

    @Test
    void aLoadThatExceedsANodesMemoryIsRefused() {
        List<NodeStatus> nodes = List.of(NodeStatus.newBuilder()
                .setMember(Member.newBuilder().setId("b"))
                .setMemoryLimitBytes(1L << 30)
                .build());
        IntConsumer checkLoad = deviceCount -> LoadCapacity.checkMemory(
                INITIAL,
                ControlChanges.beginLoad(
                                INITIAL,
                                List.of(ROOT.toBuilder()
                                        .setDeviceCount(deviceCount)
                                        .build()),
                                7)
                        .getMarketsList(),
                nodes);

        checkLoad.accept(1_000_000);
        assertThatThrownBy(() -> checkLoad.accept(10_000_000)).hasMessageContaining("but its heap allows 819 MiB");
    }
}
