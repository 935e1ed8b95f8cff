package org.gridmarket.gateway.dashboard;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.gateway.http.Router;

/** The routes of the dashboard's files. They hold no market data, so they need no token. */
public final class Dashboard {
    /** Allows this origin's own files only, and no API that parses a string as markup or code. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'; trusted-types 'none'";

    private static final List<String> STYLE_SHEET_NAMES = List.of("chart", "components", "layout");
    private static final List<String> MODULE_NAMES = List.of(
            "alerts",
            "api",
            "chart",
            "components",
            "demo",
            "dom",
            "ended-order",
            "format",
            "home",
            "limit-dialog",
            "main",
            "market-charts",
            "market",
            "overview",
            "polling",
            "route",
            "tree");

    private Dashboard() {}

    /** Adds the routes. {@code demo} makes the page show triggers, whose routes under /demo the caller adds. */
    public static SignInCodes addRoutes(Router router, boolean demo) {
        addRoute(router, "/", readFile("index.html", "text/html"));
        addRoute(router, "/dashboard/settings.json", Response.json(Map.of("demo", demo)));
        addFile(router, "icon.svg", "image/svg+xml");
        STYLE_SHEET_NAMES.forEach(name -> addFile(router, name + ".css", "text/css"));
        MODULE_NAMES.forEach(name -> addFile(router, name + ".js", "text/javascript"));
        SignInCodes codes = new SignInCodes();
        router.add(HttpMethod.POST, SignInCodes.ISSUE_PATH, codes::issueCode);
        router.add(HttpMethod.POST, "/dashboard/sign-in", codes::redeemCode);
        return codes;
    }

    private static void addFile(Router router, String fileName, String mediaType) {
        addRoute(router, "/dashboard/" + fileName, readFile(fileName, mediaType));
    }

    private static Response readFile(String fileName, String mediaType) {
        return Response.resource(mediaType + "; charset=utf-8", Dashboard.class, fileName)
                .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                .withHeader("Referrer-Policy", "no-referrer");
    }

    private static void addRoute(Router router, String path, Response response) {
        router.add(HttpMethod.GET, path, request -> CompletableFuture.completedFuture(response));
    }
}
