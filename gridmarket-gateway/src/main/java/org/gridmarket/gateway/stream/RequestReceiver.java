package org.gridmarket.gateway.stream;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.function.Consumer;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandOutcomes;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.CommandBatchReader;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;
import org.gridmarket.protocol.v1.GatewayRequest;

/** The inbound half of a client's stream. It passes each command to its shard under the client's token, which the leader checks. */
final class RequestReceiver implements StreamObserver<GatewayRequest> {

    private static final int RETRY_AFTER_MILLIS = 400;

    /** A longer queue adds no throughput. Its commands would time out, and reach their shards again as repeats. */
    private static final int CONGESTED_COMMAND_COUNT = 1 << 16;

    /** A token with fewer unanswered commands is admitted to a congested gateway too. */
    private static final int MIN_COMMANDS_PER_TOKEN = 512;

    private final Caller caller;
    private final GridClient client;
    private final GatewayHost host;
    private final CallerCounter pendingCommands;
    private final ResponseSender sender;
    private long nextCommandNumber;

    RequestReceiver(
            Caller caller, GridClient client, GatewayHost host, CallerCounter pendingCommands, ResponseSender sender) {
        this.caller = caller;
        this.client = client;
        this.host = host;
        this.pendingCommands = pendingCommands;
        this.sender = sender;
    }

    @Override
    public void onNext(GatewayRequest request) {
        if (sender.hasEnded()) {
            return;
        }
        try {
            if (!request.getEventCursor().isEmpty()) {
                sender.subscribeEvents(request.getEventCursor());
            }
            if (request.getQuoteMarketIdsCount() > 0) {
                sender.subscribeQuotes(request.getQuoteMarketIdsList());
            }
            if (!request.getCommands().isEmpty()) {
                submitBatch(request);
            }
            sender.requestNextMessage();
        } catch (InvalidInputException | ClientException | StatusRuntimeException exception) {
            sender.fail(exception);
        }
    }

    @Override
    public void onError(Throwable failure) {
        sender.release();
    }

    @Override
    public void onCompleted() {
        sender.completeWhenAnswered();
    }

    private void submitBatch(GatewayRequest request) {
        caller.requireTrader();
        sender.setPacing(host.getRounds().getGatewayArrivals(), request.getSendNanos());
        CommandBatchReader reader = new CommandBatchReader(request.getCommands());
        int count = reader.getCount();
        if (request.getFeederIdsCount() != 0 && request.getFeederIdsCount() != count) {
            throw new InvalidInputException(
                    "feeder_ids has " + request.getFeederIdsCount() + " elements for " + count + " commands");
        }
        boolean isAdmitted = !pendingCommands.hasAtLeast(caller, MIN_COMMANDS_PER_TOKEN, CONGESTED_COMMAND_COUNT)
                && host.admitBatch(caller, count)
                && pendingCommands.tryAdd(caller, count);
        ResponseSender.Batch batch = sender.startBatch(
                count, isAdmitted ? answeredCount -> pendingCommands.add(caller, -answeredCount) : answeredCount -> {});
        for (int index = 0; index < count; index++) {
            long number = nextCommandNumber++;
            if (isAdmitted) {
                submitCommand(
                        reader,
                        request.getFeederIdsCount() == 0 ? "" : request.getFeederIds(index),
                        result -> sender.addResult(batch, number, result));
            } else {
                sender.addResult(batch, number, CommandOutcomes.createOverload(RETRY_AFTER_MILLIS));
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A command's future never fails.
    private void submitCommand(CommandBatchReader reader, String feederId, Consumer<CommandResult> callback) {
        Command command;
        try {
            command = reader.readNext();
        } catch (InvalidInputException exception) {
            callback.accept(new CommandResult.Malformed(String.valueOf(exception.getMessage())));
            return;
        }
        if (feederId.isEmpty()) {
            client.submit(command).thenAccept(callback);
        } else {
            client.send(command, feederId, callback);
        }
    }
}
