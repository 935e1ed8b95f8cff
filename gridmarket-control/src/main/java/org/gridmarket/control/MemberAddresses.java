package org.gridmarket.control;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.net.URI;
import java.net.URISyntaxException;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.Member;

/** Checks and formats the addresses at which clients reach a node. */
public final class MemberAddresses {
    public static final int MAX_PORT = 65_535;

    private MemberAddresses() {}

    public static void checkHost(String host) {
        boolean valid = InetAddresses.isInetAddress(host)
                ? !InetAddresses.forString(host).isAnyLocalAddress()
                : InternetDomainName.isValid(host) && isUrlHost(host);
        if (!valid) {
            throw new InvalidInputException(
                    "host '" + host
                            + "' is not a machine's name or IP address; a name consists of ASCII letters, digits, hyphens and dots");
        }
    }

    /** DNS allows names, such as those with an underscore, that an HTTP client rejects. */
    private static boolean isUrlHost(String host) {
        try {
            return host.equals(new URI("http://" + host).getHost());
        } catch (URISyntaxException exception) {
            return false;
        }
    }

    public static String formatGrpcAddress(Member member) {
        return HostAndPort.fromParts(member.getHost(), member.getGrpcPort()).toString();
    }

    public static String formatHttpUrl(Member member, boolean tls) {
        return (tls ? "https://" : "http://") + HostAndPort.fromParts(member.getHost(), member.getHttpPort());
    }
}
