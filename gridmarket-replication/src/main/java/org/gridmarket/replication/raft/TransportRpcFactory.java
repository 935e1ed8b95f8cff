package org.gridmarket.replication.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Replaces the library's Bolt RPC layer. The library loads it as a service. */
@SPI(name = "gridmarket", priority = 1)
public final class TransportRpcFactory implements RaftRpcFactory {
    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}

    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
        return new Client();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("RaftEndpoint passes requests to the node directly");
    }

    /** The transport opens connections on demand, so every peer counts as connected. */
    private static final class Client implements RpcClient {
        private @Nullable RaftEndpoint localEndpoint;
        private @Nullable InstallGuard installGuard;

        @Override
        public boolean init(RpcOptions options) {
            localEndpoint = ((EndpointOptions) options).getEndpoint();
            return true;
        }

        @Override
        public void invokeAsync(
                Endpoint peer, Object request, InvokeContext context, InvokeCallback callback, long timeoutMillis) {
            InvokeCallback guardedCallback =
                    requireNonNull(installGuard).wrapCallback(peer.getIp(), (Message) request, callback);
            requireNonNull(localEndpoint)
                    .sendRequest(peer.getIp(), (Message) request, Duration.ofMillis(timeoutMillis), guardedCallback);
        }

        @Override
        public Object invokeSync(Endpoint peer, Object request, InvokeContext context, long timeoutMillis) {
            throw new UnsupportedOperationException("the library sends synchronously only to unconnected peers");
        }

        @Override
        public boolean checkConnection(Endpoint peer) {
            return true;
        }

        @Override
        public boolean checkConnection(Endpoint peer, boolean createIfAbsent) {
            return true;
        }

        @Override
        public void closeConnection(Endpoint peer) {}

        @Override
        public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {
            installGuard = new InstallGuard(replicatorGroup);
        }

        @Override
        public void shutdown() {}
    }
}
