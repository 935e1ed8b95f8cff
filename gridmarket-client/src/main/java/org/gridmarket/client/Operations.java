package org.gridmarket.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.SupplyFile;

/**
 * Applies an operator's changes. A future completes when they are committed. It fails with {@link
 * InvalidInputException} for an operation that a shard rejects, or with {@link ClientException}.
 *
 * <p>A call executes at most once, and fails as {@code SUPERSEDED} instead of overwriting a change since its {@linkplain
 * ChangeOptions#seenVersion version}. Calls are not otherwise ordered: wait for one future before making a call that depends on it.
 */
public final class Operations {
    private final Routing routing;
    private final String token;
    private final ChangeOptions options;

    Operations(Routing routing, String token, ChangeOptions options) {
        this.routing = routing;
        this.token = token;
        this.options = options;
    }

    /** Applies {@code operation} on the shard of its market, or on every shard if it names no market. */
    public CompletableFuture<Void> apply(Operation operation) {
        return applyAll(List.of(operation));
    }

    /** Applies each shard's operations in order, up to its first invalid one. Shards proceed independently. */
    public CompletableFuture<Void> applyAll(List<? extends Operation> operations) {
        return publish(operations).thenAccept(outdated -> {});
    }

    /** As {@link #applyAll}, for the markets and devices of a cluster's first load. It skips the markets that have opened. */
    public CompletableFuture<Void> applyLoad(List<? extends Operation> operations) {
        return new OperationCall(routing, token, options, operations)
                .applyAsLoad()
                .thenAccept(outdated -> {});
    }

    /** As {@link #applyAll}, and returns the parts of base load and supply that a later issue has kept from being applied. */
    public CompletableFuture<List<Operation.Publication>> publish(List<? extends Operation> operations) {
        return new OperationCall(routing, token, options, operations).applyByRoutingTable();
    }

    /** Returns what {@link #publish} would return now, and changes nothing. */
    public CompletableFuture<List<Operation.Publication>> preview(List<? extends Operation.Publication> publications) {
        return new OperationCall(routing, token, options, publications).preview();
    }

    /** Checks {@code devices} on all their shards and, unless this is a dry run, then enrols them. Returns how many have new ids. */
    public CompletableFuture<Long> enrolDevices(List<Device> devices, boolean isDryRun) {
        return new BulkEnrolment(routing, token, options, devices).enrolDevices(isDryRun);
    }

    /** Records that the rows of a supply.csv are about to be sent, and returns whether a later file has replaced that one. */
    public CompletableFuture<Boolean> registerSupplyFile(long contentHash) {
        SupplyFile file = SupplyFile.newBuilder().setContentHash(contentHash).build();
        return routing.refresh(token)
                .thenCompose(table ->
                        routing.callAnyNode(new UnaryRequest<>(token, ControlGrpc.getRegisterSupplyFileMethod(), file)))
                .thenApply(SupplyFile::getIsReplaced);
    }

    /** Applies {@code operations} on one shard, in order, whether or not the routing table lists their markets. */
    public CompletableFuture<Void> applyOnShard(int shardId, List<? extends Operation> operations) {
        return new OperationCall(routing, token, options, operations).applyOnShard(shardId);
    }
}
