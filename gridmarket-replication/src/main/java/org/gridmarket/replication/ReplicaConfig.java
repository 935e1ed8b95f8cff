package org.gridmarket.replication;

import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.gridmarket.replication.transport.NodeTransport;

/** The arguments of {@link ReplicationHost#openLog}, and the host's shared resources. */
record ReplicaConfig<C>(
        String groupId,
        Path directory,
        Supplier<? extends Collection<String>> memberHint,
        StateMachine<C> stateMachine,
        NodeTransport transport,
        ReplicationOptions options,
        Executor workers,
        LeadershipBackoff backoff,
        LeaderPrecedence precedence) {}
