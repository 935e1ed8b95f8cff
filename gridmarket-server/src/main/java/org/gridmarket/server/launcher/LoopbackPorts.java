package org.gridmarket.server.launcher;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.Member;

/** Tests whether ports on the loopback interface are free, by listening on them for a moment. */
public final class LoopbackPorts {
    public static final String HOST = "127.0.0.1";

    /** Operating systems take the ports of outgoing connections from above these ranges. */
    private static final int MIN_BASE_PORT = 10_000;

    private static final int RANGE_COUNT = 6;
    private static final int PORTS_PER_RANGE = 1500;
    private static final int ATTEMPT_COUNT = 100;

    private LoopbackPorts() {}

    /**
     * Returns the first of {@code portCount} consecutive free ports. They are not reserved, so processes that start
     * clusters concurrently should differ in the system property {@code gridmarket.portRangeIndex}.
     */
    public static int findFreeRange(int portCount) {
        int minPort = MIN_BASE_PORT
                + PORTS_PER_RANGE * Math.floorMod(Integer.getInteger("gridmarket.portRangeIndex", 0), RANGE_COUNT);
        return ThreadLocalRandom.current()
                .ints(ATTEMPT_COUNT, minPort, minPort + PORTS_PER_RANGE)
                .filter(first -> isRangeFree(first, portCount))
                .findFirst()
                .orElseThrow(() -> new ClusterException("found no range of " + portCount + " free ports"));
    }

    public static boolean isRangeFree(int firstPort, int portCount) {
        return IntStream.range(firstPort, firstPort + portCount).allMatch(LoopbackPorts::isFree);
    }

    static void checkFree(Member member) {
        for (int port : new int[] {member.getHttpPort(), member.getGrpcPort(), member.getPeerPort()}) {
            if (!isFree(port)) {
                throw new InvalidInputException(
                        "port " + port + ", which " + member.getId() + " needs, is not available");
            }
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddresses.forString(HOST), port));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }
}
