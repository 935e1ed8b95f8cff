package org.gridmarket.server.control;

import com.google.common.net.HostAndPort;
import org.gridmarket.protocol.control.Member;

/** Formats the addresses at which clients reach a node. */
public final class MemberAddresses {
    private MemberAddresses() {}

    public static String formatGrpcAddress(Member member) {
        return HostAndPort.fromParts(member.getHost(), member.getGrpcPort()).toString();
    }

    public static String formatHttpUrl(Member member, boolean tls) {
        return (tls ? "https://" : "http://") + HostAndPort.fromParts(member.getHost(), member.getHttpPort());
    }
}
