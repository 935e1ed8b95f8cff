package org.gridmarket.gateway.openadr;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.network.Device;
import org.gridmarket.gateway.http.Authenticator;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.gateway.http.Router;
import org.gridmarket.protocol.access.Caller;

/** The routes of the OpenADR server. */
public final class OpenAdrApi {
    private static final String BASE_PATH = "/openadr3/3.1.0";
    private static final ProgramJson PROGRAM = new ProgramJson(
            new Metadata(ObjectIds.PROGRAM_ID, "PROGRAM"), ObjectIds.PROGRAM_ID, EventJson.ALL_PAYLOAD_DESCRIPTORS);

    private final Gateway gateway;
    private final NetworkCache cache = new NetworkCache();

    private record ProgramJson(
            @JsonUnwrapped Metadata metadata,
            String programName,
            List<EventJson.PayloadDescriptor> payloadDescriptors) {}

    private record VenJson(@JsonUnwrapped Metadata metadata, String venName, String clientID) {
        static VenJson of(Caller caller) {
            return new VenJson(new Metadata(ObjectIds.formatVenId(caller), "VEN"), caller.name(), caller.name());
        }
    }

    /** OpenADR's error body. The last two fields make it a valid OAuth 2 error as well. */
    private record ProblemJson(
            String title,
            int status,
            String detail,
            String error,
            @JsonProperty("error_description") String errorDescription) {
        static ProblemJson of(HttpException exception) {
            int status = exception.getStatus();
            String message = String.valueOf(exception.getMessage());
            return new ProblemJson(HttpStatus.getMessage(status), status, message, exception.getCode(), message);
        }
    }

    /** Returns the caller's objects that match a request or an id. */
    @FunctionalInterface
    private interface ObjectQuery<K> {
        CompletableFuture<? extends List<?>> findObjects(K key, DeviceFinder devices);
    }

    private OpenAdrApi(Gateway gateway) {
        this.gateway = gateway;
    }

    /** Adds the routes to {@code router}, which clients reach at {@code httpUrl}. */
    public static void addRoutes(Router router, Gateway gateway, Authenticator authenticator, String httpUrl) {
        router.addErrorFormat(BASE_PATH + "/", ProblemJson::of);
        router.add(
                HttpMethod.GET,
                BASE_PATH + "/auth/server",
                request -> CompletableFuture.completedFuture(
                        Response.json(Map.of("tokenURL", formatTokenUrl(request, httpUrl)))));
        gateway.add(
                HttpMethod.GET,
                BASE_PATH + "/notifiers",
                (request, client) -> CompletableFuture.completedFuture(Response.json(Map.of("WEBHOOK", false))));
        TokenEndpoint tokens = new TokenEndpoint(authenticator);
        router.add(HttpMethod.POST, BASE_PATH + "/auth/token", tokens::issueToken);

        OpenAdrApi api = new OpenAdrApi(gateway);
        api.addCollection(
                "programs",
                "targets",
                (request, devices) -> listIf(true, Search.read(request).selectPage(List.of(PROGRAM))),
                (id, devices) -> listIf(id.equals(ObjectIds.PROGRAM_ID), List.of(PROGRAM)));
        api.addCollection(
                "vens",
                "venName,targets",
                OpenAdrApi::searchVens,
                (id, devices) -> listIf(
                        id.equals(ObjectIds.formatVenId(devices.caller())), List.of(VenJson.of(devices.caller()))));
        api.addCollection(
                "resources", "resourceName,venID,targets", OpenAdrApi::searchResources, OpenAdrApi::findResource);
        api.addCollection(
                "events",
                "programID,targets,active,dateStart,dateEnd",
                OpenAdrApi::searchEvents,
                (id, devices) -> new EventFinder(devices).listPage(Search.ofTarget(ObjectIds.extractTarget(id))));
        api.addCollection(
                "reports",
                "programID,eventID,clientName",
                (request, devices) -> listNothing(),
                (id, devices) -> listNothing());
        api.addCollection(
                "subscriptions",
                "programID,clientName,objects",
                (request, devices) -> listNothing(),
                (id, devices) -> listNothing());
    }

    /** Names the address that the client called, which may be a load balancer's. Jetty has validated the Host header. */
    private static String formatTokenUrl(Request request, String httpUrl) {
        URI node = URI.create(httpUrl);
        Field forwardedScheme = request.getHeader("X-Forwarded-Proto");
        boolean isForwardedTls =
                forwardedScheme.isPresent() && forwardedScheme.asText().equalsIgnoreCase("https");
        String authority =
                request.getHeader("Host").asOptional().map(Field::asText).orElse(node.getAuthority());
        return (isForwardedTls ? "https" : node.getScheme()) + "://" + authority + BASE_PATH + "/auth/token";
    }

    private void addCollection(
            String name, String filterNames, ObjectQuery<Request> search, ObjectQuery<String> lookup) {
        String path = BASE_PATH + "/" + name;
        gateway.add(
                HttpMethod.GET,
                path + "{?skip,limit," + filterNames + "}",
                (request, client) -> search.findObjects(request, createFinder(request, client))
                        .thenApply(Response::json));
        gateway.add(HttpMethod.GET, path + "/{id}", (request, client) -> {
            String id = request.getPathId("id");
            return lookup.findObjects(id, createFinder(request, client)).thenApply(objects -> {
                if (objects.isEmpty()) {
                    throw HttpException.notFound("id '" + id + "' is not among this token's " + name);
                }
                return Response.json(objects.get(0));
            });
        });
        Gateway.Handler refusal = (request, client) -> {
            request.requireCaller();
            throw HttpException.permissionDenied(
                    name + " are read-only; create tokens, devices and orders through /v1");
        };
        gateway.add(HttpMethod.POST, path, refusal);
        gateway.add(HttpMethod.PUT, path + "/{id}", refusal);
        gateway.add(HttpMethod.DELETE, path + "/{id}", refusal);
    }

    private DeviceFinder createFinder(Request request, GridClient client) {
        return new DeviceFinder(request.requireCaller(), client.getQueries(), cache);
    }

    private static CompletableFuture<List<VenJson>> searchVens(Request request, DeviceFinder devices) {
        return listIf(
                isAbsentOrEqual(request, "venName", devices.caller().name()),
                Search.read(request).selectPage(List.of(VenJson.of(devices.caller()))));
    }

    private static CompletableFuture<List<ResourceJson>> searchResources(Request request, DeviceFinder devices) {
        Search search = Search.read(request);
        if (!isAbsentOrEqual(request, "venID", ObjectIds.formatVenId(devices.caller()))) {
            return listNothing();
        }
        return searchDevices(search, request.getQueryParameter("resourceName"), devices)
                .thenApply(page -> page.stream()
                        .map(device -> ResourceJson.of(devices.caller(), device))
                        .toList());
    }

    private static CompletableFuture<List<Device>> searchDevices(Search search, Field name, DeviceFinder devices) {
        List<String> targets = search.targets();
        if (name.isPresent()) {
            return devices.findById(name.asId())
                    .thenApply(matches -> search.selectPage(matches.stream()
                            .filter(device -> targets.isEmpty()
                                    || !Collections.disjoint(targets, ResourceJson.listTargets(device)))
                            .toList()));
        }
        return targets.isEmpty()
                ? devices.listPage(search)
                : devices.findByTargets(targets).thenApply(search::selectPage);
    }

    private static CompletableFuture<List<ResourceJson>> findResource(String id, DeviceFinder devices) {
        return devices.findByTargets(List.of(id))
                .thenApply(matches -> matches.stream()
                        .filter(device -> id.equals(ObjectIds.formatResourceId(device)))
                        .map(device -> ResourceJson.of(devices.caller(), device))
                        .toList());
    }

    /** No event ever ends, so {@code active}, {@code dateStart} and {@code dateEnd} select all of them. */
    private static CompletableFuture<List<EventJson>> searchEvents(Request request, DeviceFinder devices) {
        Search search = Search.read(request);
        return isAbsentOrEqual(request, "programID", ObjectIds.PROGRAM_ID)
                ? new EventFinder(devices).listPage(search)
                : listNothing();
    }

    private static boolean isAbsentOrEqual(Request request, String parameterName, String value) {
        Field parameter = request.getQueryParameter(parameterName);
        return !parameter.isPresent() || parameter.asId().equals(value);
    }

    private static <T> CompletableFuture<List<T>> listIf(boolean matches, List<T> objects) {
        return matches ? CompletableFuture.completedFuture(objects) : listNothing();
    }

    private static <T> CompletableFuture<List<T>> listNothing() {
        return CompletableFuture.completedFuture(List.of());
    }
}
