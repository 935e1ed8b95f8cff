package org.gridmarket.gateway.api;

import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.Side;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.jspecify.annotations.Nullable;

/** Places, amends and cancels orders. */
final class CommandRoutes {
    private CommandRoutes() {}

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.POST, "/v1/devices/{deviceId}/commands{?feederId}", CommandRoutes::submitCommand);
    }

    private static CompletableFuture<Response> submitCommand(Request request, GridClient client) {
        String deviceId = request.getPathId("deviceId");
        Field body = request.parseJsonBody();
        Command command = RequestBodies.readCommand(deviceId, body, Side.BUY);
        String feederId = request.getQueryParameter("feederId")
                .asOptional()
                .map(Field::asId)
                .orElse(null);
        CompletableFuture<CommandResult> result =
                command.action() == Action.AMEND && !body.get("side").isPresent()
                        ? amendOnSameSide(client, command, RequestBodies.readCommand(deviceId, body, Side.SELL))
                        : sendCommand(client, command, feederId);
        return result.thenApply(outcome -> respond(command, outcome));
    }

    /** Without {@code feederId}, the client asks every shard for a device that is not in its cache. */
    private static CompletableFuture<CommandResult> sendCommand(
            GridClient client, Command command, @Nullable String feederId) {
        if (feederId == null) {
            return client.submit(command);
        }
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        client.send(command, feederId, result::complete);
        return result;
    }

    /**
     * Submits whichever amendment has the live order's side. A repeat may arrive after that order has ended, so a
     * payload conflict, which changes nothing, is followed by an attempt with the other side.
     */
    private static CompletableFuture<CommandResult> amendOnSameSide(GridClient client, Command buy, Command sell) {
        return client.getQueries().getDevice(buy.deviceId()).thenCompose(device -> {
            boolean isSell = device.orders().stream()
                    .anyMatch(order -> order.orderId().equals(buy.orderId())
                            && order.terms().side() == Side.SELL);
            return client.submit(isSell ? sell : buy)
                    .thenCompose(result -> result instanceof CommandResult.PayloadConflict
                            ? client.submit(isSell ? buy : sell)
                            : CompletableFuture.completedFuture(result));
        });
    }

    private static Response respond(Command command, CommandResult result) {
        if (result instanceof CommandResult.Decided decided) {
            return Response.json(EventJson.of(decided.event()));
        }
        if (result instanceof CommandResult.Gap gap) {
            String message = "sequence " + command.sequence() + " skips a number; expected " + gap.expectedSequence();
            throw new HttpException(HttpStatus.TOO_MANY_REQUESTS_429, "sequence_gap", message)
                    .withDetail("expectedSequence", gap.expectedSequence());
        }
        if (result instanceof CommandResult.PayloadConflict) {
            String message = "sequence " + command.sequence() + " was already used by a command with another payload";
            throw new HttpException(HttpStatus.BAD_REQUEST_400, "sequence_conflict", message)
                    .withDetail("field", "sequence")
                    .withDetail("value", Long.toString(command.sequence()));
        }
        if (result instanceof CommandResult.Malformed malformed) {
            throw HttpException.invalidInput(malformed.message());
        }
        if (result instanceof CommandResult.Failed failed) {
            throw failed.exception();
        }
        throw HttpException.notFound("device '" + command.deviceId() + "' is unknown");
    }
}
