package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.option.NodeOptions;

/**
 * A node's options, with two timeouts that the library's setters cannot express. The RPC factory is global, so the node's
 * endpoint also reaches its RPC client in here.
 */
final class EndpointOptions extends NodeOptions {
    private static final int ELECTION_TIMEOUTS_BEFORE_STEP_DOWN = 2;

    private final RaftEndpoint endpoint;

    EndpointOptions(RaftEndpoint endpoint) {
        this.endpoint = endpoint;
    }

    RaftEndpoint getEndpoint() {
        return endpoint;
    }

    /**
     * Returns how long a leader continues without responses from a majority. With the library's value, a leader that resumes
     * from a pause sends one heartbeat and steps down, and its followers wait a second election timeout. No read relies on
     * this lease: each one confirms the leadership with a majority.
     *
     * <p>A leader that grows a group of one never steps down. No other replica could replace it, and the library would record
     * {@code Long.MAX_VALUE} as the time of its last contact with a leader, and never campaign again.
     */
    @Override
    public int getLeaderLeaseTimeoutMs() {
        return endpoint.isOnlyOldMember()
                ? Integer.MAX_VALUE
                : ELECTION_TIMEOUTS_BEFORE_STEP_DOWN
                        * (super.getElectionTimeoutMs()
                                + (int) endpoint.getTimeoutExtension().toMillis());
    }

    /** The library reads this whenever it decides whether to request or grant a pre-vote. */
    @Override
    public int getElectionTimeoutMs() {
        return endpoint.getLeaderMonitor().adjustElectionTimeout(super.getElectionTimeoutMs());
    }
}
