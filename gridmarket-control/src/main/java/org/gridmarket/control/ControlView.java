package org.gridmarket.control;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.state.Codec;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.Clock;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.shard.clock.ClockDefinition;
import org.jspecify.annotations.Nullable;

/** One immutable version of the control state, with indexes. */
public final class ControlView {
    /** A state of an earlier version keeps it until its upgrade completes. From then on, an earlier release refuses to start. */
    public static final int FORMAT_VERSION = 4;

    private static final int FIRST_CHANGE_LOG_FORMAT_VERSION = 4;

    private static final int MAX_REVOKED_PREFIX_TOKENS = 10_000;
    private static final int DEFAULT_REPLACEMENT_DELAY_SECONDS = 30;

    private final ControlState state;
    private final Map<String, Member> membersById;
    private final Map<Integer, ShardAssignment> shardsById;
    private final Map<String, MarketAssignment> marketsById;
    private final Map<String, Token> tokensByName;
    private final Map<ByteString, Caller> callersBySecretHash;
    private final Set<ByteString> unconfirmedSecretHashes;

    public ControlView(ControlState state) {
        if (state.getFormatVersion() < 1 || state.getFormatVersion() > FORMAT_VERSION) {
            throw new IllegalStateException("the control state has format version " + state.getFormatVersion()
                    + "; this release reads up to version " + FORMAT_VERSION);
        }
        this.state = state;
        membersById = indexByKey(state.getMembersList(), Member::getId);
        shardsById = indexByKey(state.getShardsList(), ShardAssignment::getId);
        marketsById = indexByKey(state.getMarketsList(), ControlView::getMarketId);
        tokensByName = indexByKey(state.getTokensList(), ControlView::getTokenName);
        unconfirmedSecretHashes = state.getTokensList().stream()
                .filter(token -> token.getUnconfirmedEpoch() != 0)
                .map(Token::getSecretSha256)
                .collect(Collectors.toUnmodifiableSet());
        callersBySecretHash = state.getTokensList().stream()
                .filter(token -> token.getUnconfirmedEpoch() == 0)
                .collect(Collectors.toUnmodifiableMap(Token::getSecretSha256, token -> new Caller(token.getScope())));
    }

    /** Returns the next version, or this one if {@code change} is based on another version. */
    public ControlView applyChange(ControlChange change) {
        if (change.getBaseVersion() != getVersion()) {
            return this;
        }
        ControlState.Builder next = state.toBuilder().addAllRemovedMemberIds(change.getRemovedMemberIdsList());
        if (change.hasReplacementDelay()) {
            next.setReplacementDelay(change.getReplacementDelay());
        }
        if (!change.getChangeLogEntry().isEmpty()) {
            ChangeLog log = readChangeLog();
            log.addEntry(ChangeLog.Entry.read(
                    Codec.createReader(change.getChangeLogEntry().asReadOnlyByteBuffer())));
            Codec writer = createChangeLogWriter();
            log.readOrWriteFields(writer);
            next.setChangeLog(ByteString.copyFrom(writer.drain())).clearTicketLedger();
        }
        if (change.getRulesVersion() > 0) {
            next.setRulesVersion(change.getRulesVersion()).setFormatVersion(FORMAT_VERSION);
        }
        if (change.getRecoveredMembershipVersion() > 0 || MembershipChanges.changesNodes(change)) {
            next.setRecoveredMembershipVersion(change.getRecoveredMembershipVersion());
        }
        next.addAllRevokedPrefixTokens(change.getRevokedPrefixTokensList());
        while (next.getRevokedPrefixTokensCount() > MAX_REVOKED_PREFIX_TOKENS) {
            next.removeRevokedPrefixTokens(0);
        }
        next.setResumeCount(Math.max(state.getResumeCount(), change.getResumeCount()));
        return new ControlView(next.setVersion(getVersion() + 1)
                .clearMembers()
                .addAllMembers(mergeElements(
                        membersById, change.getMembersList(), Member::getId, change.getRemovedMemberIdsList()))
                .clearShards()
                .addAllShards(mergeElements(
                        shardsById, change.getShardsList(), ShardAssignment::getId, change.getRemovedShardIdsList()))
                .clearMarkets()
                .addAllMarkets(mergeElements(marketsById, change.getMarketsList(), ControlView::getMarketId, List.of()))
                .clearTokens()
                .addAllTokens(mergeElements(
                        tokensByName,
                        change.getTokensList(),
                        ControlView::getTokenName,
                        change.getRemovedTokenNamesList()))
                .setParameters(change.hasParameters() ? change.getParameters() : state.getParameters())
                .setLoad(change.hasLoad() ? change.getLoad() : state.getLoad())
                .build());
    }

    /** Until an upgrade has completed, the earlier release can be started again, and must read the changes that were made meanwhile. */
    Codec createChangeLogWriter() {
        return Codec.createWriter(isUpgradePending() ? FIRST_CHANGE_LOG_FORMAT_VERSION : Codec.FORMAT_VERSION);
    }

    /** Returns a copy of the recent operator changes. */
    ChangeLog readChangeLog() {
        ChangeLog log = new ChangeLog();
        if (!state.getChangeLog().isEmpty()) {
            log.readOrWriteFields(Codec.createReader(state.getChangeLog().asReadOnlyByteBuffer()));
        }
        log.outdateVersionsBefore(getRecoveryCount() << Integer.SIZE);
        return log;
    }

    public ControlState getState() {
        return state;
    }

    public long getVersion() {
        return state.getVersion();
    }

    /** Returns whether some shard may still need the earlier release, which must then be able to read all data. */
    public boolean isUpgradePending() {
        return state.getRulesVersion() < MarketShard.RULES_VERSION;
    }

    /** Returns whether a restore or a forced recovery of the control shard may have lost changes. Each raises the version by 2^32. */
    public boolean hasRecovered() {
        return getRecoveryCount() > 0;
    }

    long getRecoveryCount() {
        return getVersion() >> Integer.SIZE;
    }

    public @Nullable Member findMember(String nodeId) {
        return membersById.get(nodeId);
    }

    public List<String> getNodeIds() {
        return List.copyOf(membersById.keySet());
    }

    /** Returns the shard's nodes with the preferred leader first, or an empty list for an unknown shard. */
    public List<String> getReplicaNodeIds(int shardId) {
        return getShard(shardId).getReplicaNodeIdsList();
    }

    /** Returns an assignment without nodes for an unknown shard. */
    public ShardAssignment getShard(int shardId) {
        return shardsById.getOrDefault(shardId, ShardAssignment.getDefaultInstance());
    }

    /** Returns how long a node is unreachable before a spare replaces it, or zero if none ever does. */
    public Duration getReplacementDelay() {
        return Duration.ofSeconds(
                state.hasReplacementDelay()
                        ? state.getReplacementDelay().getSeconds()
                        : DEFAULT_REPLACEMENT_DELAY_SECONDS);
    }

    public List<ShardAssignment> listShardsOfNode(String nodeId) {
        return state.getShardsList().stream()
                .filter(shard -> shard.getReplicaNodeIdsList().contains(nodeId))
                .toList();
    }

    /** Returns the control shard's nodes, then the nodes that share a shard with {@code nodeId}, without that node. */
    public List<String> listPeerIds(String nodeId) {
        List<String> peerIds = new ArrayList<>(getReplicaNodeIds(CellLayout.CONTROL_SHARD_ID));
        // A random order spreads requests over the control shard, and bypasses a replica that is cut off from it.
        Collections.shuffle(peerIds);
        listShardsOfNode(nodeId).forEach(shard -> peerIds.addAll(shard.getReplicaNodeIdsList()));
        return peerIds.stream()
                .distinct()
                .filter(peerId -> !peerId.equals(nodeId))
                .toList();
    }

    /** Returns the shards that can hold markets. */
    public List<Integer> getMarketShardIds() {
        return shardsById.keySet().stream()
                .filter(shardId -> shardId != CellLayout.CONTROL_SHARD_ID
                        && !getShard(shardId).getForming())
                .toList();
    }

    /** Returns how many cells every recovered shard must wait for, because a recovery of this state has forgotten that they started. */
    public int countMissingCells() {
        return Math.max(0, state.getRecoveryCellCount() - listStartedShardIds().size() / CellLayout.CELL_SIZE);
    }

    /** Also returns the forming shards that may have opened in changes that a forced recovery has lost. */
    public List<Integer> listStartedShardIds() {
        return shardsById.values().stream()
                .filter(shard ->
                        shard.getId() != CellLayout.CONTROL_SHARD_ID && (!shard.getForming() || shard.getOpening()))
                .map(ShardAssignment::getId)
                .toList();
    }

    public @Nullable MarketAssignment findMarket(String marketId) {
        return marketsById.get(marketId);
    }

    public boolean hasChild(String marketId) {
        return state.getMarketsList().stream()
                .anyMatch(market -> market.getMarket().getParentId().equals(marketId));
    }

    public @Nullable Token findToken(String name) {
        return tokensByName.get(name);
    }

    /** Returns whether the token is refused until an operator confirms a recovery. */
    public boolean isUnconfirmedToken(String secret) {
        return !unconfirmedSecretHashes.isEmpty() && unconfirmedSecretHashes.contains(Tokens.hashSecret(secret));
    }

    /** Returns whether the token is from a later version, or from a later forced recovery. */
    public boolean precedesToken(String secret) {
        return TokenRecovery.parseEpoch(secret) > state.getRecoveryEpoch()
                || TokenVersions.parseVersion(secret, state.getClusterId()) > getVersion();
    }

    /** Omits the unconfirmed tokens. */
    public Map<ByteString, Caller> getCallersBySecretHash() {
        return callersBySecretHash;
    }

    public MarketParameters getParameters() {
        return MarketParameters.fromStoredValues(state.getParameters().getValuesMap());
    }

    public ClockDefinition getClock() {
        Clock clock = state.getClock();
        return new ClockDefinition(clock.getSimulated(), clock.getStartMillis(), clock.getSpeed());
    }

    private static String getMarketId(MarketAssignment assignment) {
        return assignment.getMarket().getId();
    }

    private static String getTokenName(Token token) {
        return token.getScope().getName();
    }

    private static <K, V> Map<K, V> indexByKey(List<V> elements, Function<V, K> keyFunction) {
        Map<K, V> index = new LinkedHashMap<>();
        elements.forEach(element -> index.put(keyFunction.apply(element), element));
        return index;
    }

    private static <K, V> Collection<V> mergeElements(
            Map<K, V> current, List<V> changedElements, Function<V, K> keyFunction, List<K> removedKeys) {
        Map<K, V> merged = new LinkedHashMap<>(current);
        merged.putAll(indexByKey(changedElements, keyFunction));
        removedKeys.forEach(merged::remove);
        return merged.values();
    }
}
