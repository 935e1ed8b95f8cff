package org.gridmarket.gateway.api;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.gridmarket.gateway.http.Failures;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.protocol.WireLimits;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Tokens;
import org.jspecify.annotations.Nullable;

/** Places, amends and cancels orders. */
final class CommandRoutes {
    private static final String BATCH_PATH = "/v1/commands";

    /** A schedule change takes under 200 bytes of JSON. A response with more changes is streamed. */
    private static final int MAX_BUFFERED_CHANGES = 16_384;

    private static final Duration MAX_BATCH_WAIT = Duration.ofSeconds(10);
    private static final Duration MAX_BATCH_TURN = Duration.ofSeconds(3);

    private CommandRoutes() {}

    /** A command's result, whose JSON is built only when it is encoded. */
    private record DeferredResult(int changeCount, boolean isOverloaded, Supplier<Object> json) {
        static DeferredResult ofDecision(DeviceEvent decision) {
            return new DeferredResult(
                    decision.getChangeCount(),
                    false,
                    () -> new ResultJson(HttpStatus.OK_200, EventJson.of(decision), null));
        }

        static DeferredResult ofFailure(Throwable cause) {
            return new DeferredResult(
                    0,
                    Futures.unwrap(cause) instanceof ClientException exception
                            && exception.getKind() == ClientException.Kind.OVERLOADED,
                    () -> ResultJson.ofFailure(cause));
        }
    }

    /** The status and the body that one command of a batch would get as a call of its own. */
    private record ResultJson(
            int status,
            @Nullable EventJson decision,
            @Nullable Object failure) {
        static ResultJson ofFailure(Throwable cause) {
            HttpException failure = Failures.translate(cause, BATCH_PATH);
            return new ResultJson(failure.getStatus(), null, failure.getBody());
        }
    }

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.POST, "/v1/devices/{deviceId}/commands{?feederId}", CommandRoutes::submitCommand);
        BatchQueue batches = new BatchQueue(MAX_BATCH_WAIT, MAX_BATCH_TURN);
        gateway.add(HttpMethod.POST, BATCH_PATH, (request, client) -> {
            request.requireCaller().requireTrader();
            return batches.runInTurn(
                    request.requireCaller().name(),
                    request.getBodyBytes(),
                    request.getWorker(),
                    byteRelease -> submitBatch(request, client, byteRelease));
        });
    }

    private static CompletableFuture<Response> submitBatch(
            Request request, GridClient client, IntConsumer byteRelease) {
        Field list = request.parseJsonBody().asObject("commands").get("commands");
        List<Field> items = list.asList(item -> item);
        if (items.size() > WireLimits.MAX_BATCH_COMMANDS) {
            throw list.reject("expected at most " + WireLimits.MAX_BATCH_COMMANDS + " commands, got " + items.size());
        }
        int itemBytes = IntMath.divide(request.getBodyBytes(), Math.max(1, items.size()), RoundingMode.CEILING);
        Set<String> unroutedDeviceIds = new HashSet<>();
        // A refused command keeps its part of the turn, so refusals slow the queue instead of emptying it.
        return Futures.gather(
                        items,
                        item -> submitItem(item, request.requireCaller(), client, unroutedDeviceIds)
                                .thenApply(result -> {
                                    byteRelease.accept(result.isOverloaded() ? 0 : itemBytes);
                                    return result;
                                }))
                .thenApply(results -> createBatchResponse(results.values()));
    }

    private static Response createBatchResponse(Collection<DeferredResult> results) {
        List<Supplier<Object>> values =
                results.stream().map(DeferredResult::json).toList();
        long changeCount =
                results.stream().mapToLong(DeferredResult::changeCount).sum();
        return changeCount > MAX_BUFFERED_CHANGES
                ? Response.stream("application/json", new BatchResponseBody(values, changeCount))
                : Response.deferredJson(() ->
                        Map.of("results", values.stream().map(Supplier::get).toList()));
    }

    /** After a command without a feeder, the device's later ones ignore theirs, so that they cannot overtake it. */
    private static CompletableFuture<DeferredResult> submitItem(
            Field item, Caller caller, GridClient client, Set<String> unroutedDeviceIds) {
        try {
            Command command = RequestBodies.readCommand(
                    item.get("deviceId").asId(), item.omitMembers("deviceId", "feederId"), Side.BUY);
            if (command.action() == Action.AMEND && !item.get("side").isPresent()) {
                throw item.get("side").reject("an amendment in a batch must state it");
            }
            String feederId = item.get("feederId").asOptional().map(Field::asId).orElse(null);
            if (feederId == null) {
                unroutedDeviceIds.add(command.deviceId());
            }
            return sendCommand(client, command, unroutedDeviceIds.contains(command.deviceId()) ? null : feederId)
                    .thenApply(result -> DeferredResult.ofDecision(getDecision(caller, command, result)))
                    .exceptionally(DeferredResult::ofFailure);
        } catch (HttpException | InvalidInputException exception) {
            return CompletableFuture.completedFuture(DeferredResult.ofFailure(exception));
        }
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
        return result.thenApply(
                outcome -> Response.json(EventJson.of(getDecision(request.requireCaller(), command, outcome))));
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
            if (device.nextSequence() < buy.sequence()) {
                // The order's placement may still be in flight, so its side is unknown.
                return CompletableFuture.completedFuture(new CommandResult.Gap(device.nextSequence()));
            }
            boolean isSell = device.orders().stream()
                    .anyMatch(order -> order.orderId().equals(buy.orderId())
                            && order.terms().side() == Side.SELL);
            return client.submit(isSell ? sell : buy)
                    .thenCompose(result -> result instanceof CommandResult.PayloadConflict
                            ? client.submit(isSell ? buy : sell)
                            : CompletableFuture.completedFuture(result));
        });
    }

    private static DeviceEvent getDecision(Caller caller, Command command, CommandResult result) {
        if (result instanceof CommandResult.Decided decided) {
            return decided.event();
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
            OrderTerms terms = command.terms();
            if (failed.exception().getKind() == ClientException.Kind.PERMISSION_DENIED
                    && terms != null
                    && caller.token().getServiceLevelsCount() > 0
                    && !Tokens.listServiceLevels(caller.token()).contains(terms.serviceLevel())) {
                throw HttpException.permissionDenied("token '" + caller.name() + "' may not order the service level "
                        + terms.serviceLevel().name().toLowerCase(Locale.ROOT));
            }
            throw failed.exception();
        }
        throw HttpException.notFound("device '" + command.deviceId() + "' is unknown");
    }
}
