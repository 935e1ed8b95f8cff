package org.gridmarket.server.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.gridmarket.control.ControlCache;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.replication.transport.AddressResolver;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the members' host names without blocking the caller. Each connection attempt uses the last result and starts
 * a new lookup in the background, so a changed DNS record takes effect on a later attempt.
 */
final class MemberResolver implements AddressResolver {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberResolver.class);

    private final ControlCache cache;
    private final Map<String, InetAddress> addressesByHost = new ConcurrentHashMap<>();

    /** Bounds the executor's queue to one task per host. */
    private final Set<String> pendingHosts = ConcurrentHashMap.newKeySet();

    /** Has no thread while idle, so it needs no shutdown. */
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0, 1, 5, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), new DefaultThreadFactory("dns", true));

    /** Blocks for the hosts that {@code nodeId} needs in order to start, and looks the others up in the background. */
    MemberResolver(ControlCache cache, String nodeId) {
        this.cache = cache;
        Set<String> peerIds = Set.copyOf(cache.getView().listPeerIds(nodeId));
        for (Member member : cache.getView().getState().getMembersList()) {
            if (peerIds.contains(member.getId())) {
                lookUpHost(member.getHost());
            } else {
                scheduleLookup(member.getHost());
            }
        }
    }

    @Override
    public @Nullable InetSocketAddress resolveAddress(String nodeId) {
        Member member = cache.findMember(nodeId);
        if (member == null) {
            return null;
        }
        scheduleLookup(member.getHost());
        InetAddress address = addressesByHost.get(member.getHost());
        return address == null ? null : new InetSocketAddress(address, member.getPeerPort());
    }

    private void scheduleLookup(String host) {
        if (pendingHosts.add(host)) {
            executor.execute(() -> {
                lookUpHost(host);
                pendingHosts.remove(host);
            });
        }
    }

    private void lookUpHost(String host) {
        try {
            addressesByHost.put(host, InetAddress.getAllByName(host)[0]);
        } catch (UnknownHostException exception) {
            LOGGER.debug("Cannot resolve host {}", host, exception);
        }
    }
}
