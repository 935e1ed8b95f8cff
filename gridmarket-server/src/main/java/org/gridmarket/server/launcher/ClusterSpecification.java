package org.gridmarket.server.launcher;

import com.google.common.net.InetAddresses;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.MemberAddresses;
import org.gridmarket.control.Sites;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.Clock;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.shard.clock.ClockDefinition;

/**
 * What a new cluster consists of.
 *
 * @param hosts one host name or IP address per node; a host may repeat
 * @param sites the site of each of {@code hosts}, or empty for a cluster without sites
 * @param basePort each host's first port; a node takes three consecutive ports, for HTTP, gRPC and its peers
 * @param minimumSpareCount how many nodes, at least, hold no replica
 * @param loopbackTls whether to use TLS even if every host is a loopback address
 */
public record ClusterSpecification(
        List<String> hosts,
        List<String> sites,
        int basePort,
        int minimumSpareCount,
        ClockDefinition clock,
        boolean loopbackTls) {
    public static final int DEFAULT_BASE_PORT = 7400;
    public static final int PORTS_PER_NODE = 3;

    public ClusterSpecification {
        hosts = hosts.stream().map(ClusterSpecification::normalizeName).toList();
        sites = sites.stream().map(ClusterSpecification::normalizeName).toList();
        hosts.forEach(MemberAddresses::checkHost);
        if (!sites.isEmpty() && sites.size() != hosts.size()) {
            throw new InvalidInputException(
                    "there are " + hosts.size() + " hosts but " + sites.size() + " sites; give one site for each host");
        }
    }

    /** Creates the specification of a cluster without sites. */
    public ClusterSpecification(
            List<String> hosts, int basePort, int minimumSpareCount, ClockDefinition clock, boolean loopbackTls) {
        this(hosts, List.of(), basePort, minimumSpareCount, clock, loopbackTls);
    }

    /** Returns the stored form of a host's or a site's name. */
    static String normalizeName(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }

    static String formatNodeId(int nodeIndex) {
        return "node-" + (nodeIndex + 1);
    }

    boolean usesTls() {
        return loopbackTls || !isLoopbackOnly();
    }

    /** A name can resolve to a loopback address on its own machine, so a named node listens on every interface. */
    String getBindAddress(Member member) {
        return isLoopbackOnly() || InetAddresses.isInetAddress(member.getHost()) ? member.getHost() : "0.0.0.0";
    }

    ControlState createInitialState(String operatorSecret) {
        List<Member> members = listMembers();
        Sites.checkSites(members);
        TokenScope operator = TokenScope.newBuilder()
                .setName(Tokens.INITIAL_TOKEN_NAME)
                .setRole(TokenScope.Role.OPERATOR)
                .build();
        return ControlState.newBuilder()
                .setFormatVersion(ControlView.FORMAT_VERSION)
                .setRulesVersion(MarketShard.RULES_VERSION)
                .setClusterId(UUID.randomUUID().toString())
                .setVersion(1)
                .setClock(Clock.newBuilder()
                        .setSimulated(clock.simulated())
                        .setStartMillis(clock.startMillis())
                        .setSpeed(clock.speed()))
                .addAllMembers(members)
                .addAllShards(CellLayout.assignShards(
                        CellLayout.arrangeBySite(members, minimumSpareCount), minimumSpareCount))
                .addTokens(Tokens.createToken(operator, operatorSecret))
                .setParameters(Parameters.newBuilder().putAllValues(MarketParameters.DEFAULTS.toMap()))
                .build();
    }

    List<Member> listMembers() {
        return listNewMembers(ControlState.getDefaultInstance());
    }

    /** Returns a node for each host, with ids and ports that follow those in {@code state}. */
    List<Member> listNewMembers(ControlState state) {
        Map<String, Integer> nextPortsByHost = new HashMap<>();
        state.getMembersList()
                .forEach(member ->
                        nextPortsByHost.merge(getPortOwner(member.getHost()), member.getPeerPort() + 1, Math::max));
        List<Member> members = new ArrayList<>();
        for (String host : hosts) {
            int firstPort = nextPortsByHost.getOrDefault(getPortOwner(host), basePort);
            InputBounds.checkRange("base port", firstPort, 1, MemberAddresses.MAX_PORT + 1 - PORTS_PER_NODE);
            nextPortsByHost.put(getPortOwner(host), firstPort + PORTS_PER_NODE);
            members.add(Member.newBuilder()
                    .setId(formatNodeId(state.getMembersCount() + state.getRemovedMemberIdsCount() + members.size()))
                    .setHost(host)
                    .setSite(sites.isEmpty() ? "" : sites.get(members.size()))
                    .setHttpPort(firstPort)
                    .setGrpcPort(firstPort + 1)
                    .setPeerPort(firstPort + 2)
                    .build());
        }
        return members;
    }

    /** Returns one name for {@code localhost} and the addresses to which it can resolve, because their nodes compete for ports. */
    private static String getPortOwner(String host) {
        return host.equals("127.0.0.1") || host.equals("::1") ? "localhost" : host;
    }

    private boolean isLoopbackOnly() {
        return hosts.stream()
                .allMatch(host -> host.equals("localhost")
                        || (InetAddresses.isInetAddress(host)
                                && InetAddresses.forString(host).isLoopbackAddress()));
    }
}
