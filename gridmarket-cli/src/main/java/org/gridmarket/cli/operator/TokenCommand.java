package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code token} commands. */
@Command(
        name = "token",
        description = "Creates, lists or revokes bearer tokens.",
        subcommands = {TokenCommand.Create.class, TokenCommand.ListAll.class, TokenCommand.Revoke.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TokenCommand {
    @Command(
            name = "create",
            description = "Creates a token and prints it. Only a repeat with its --idempotency-key prints it again.")
    static final class Create extends ChangeCommand {
        @Parameters(paramLabel = "NAME", description = "A unique name.")
        private String name;

        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "operator, read_only or aggregator.")
        private String role;

        @Option(
                names = "--device-prefix",
                paramLabel = "PREFIX",
                description =
                        "An aggregator owns the devices with this id prefix and no aggregator id. May be repeated.")
        private List<String> prefixes = new ArrayList<>();

        @Option(
                names = "--aggregator-id",
                paramLabel = "ID",
                description = "In place of prefixes: the token owns the devices with this aggregator id.")
        private @Nullable String aggregatorId;

        @Option(
                names = "--service-level",
                split = ",",
                paramLabel = "LEVEL",
                description = "The levels that an aggregator may order: gold, silver, bronze (default: all).")
        private @Nullable List<String> serviceLevels;

        @Option(
                names = "--device-quota",
                paramLabel = "COUNT",
                description =
                        "An aggregator with an id may enrol devices while it has at most this many (default: none).")
        private @Nullable Long deviceQuota;

        @Option(
                names = "--permission",
                split = ",",
                paramLabel = "PERMISSION",
                description =
                        "An operator's rights beyond reading: limits, forecasts, billing, administration, trading (default: all).")
        private @Nullable List<String> permissions;

        @Option(
                names = "--expires-at",
                paramLabel = "TIME",
                description = "The real time from which the token is refused (default: never). " + Times.FORMS)
        private @Nullable String expiresAt;

        @Override
        boolean execute(ApiClient api) {
            Map<String, Object> token = ApiClient.collectFields(
                    "name",
                    name,
                    "role",
                    role,
                    "deviceIdPrefixes",
                    prefixes,
                    "expiresAt",
                    new Times(Instant::now).expand(expiresAt));
            token.putAll(ApiClient.collectFields("aggregatorId", aggregatorId, "deviceQuota", deviceQuota));
            token.putAll(ApiClient.collectFields("serviceLevels", serviceLevels, "permissions", permissions));
            return printResponse(sendChange(api, "POST", "/v1/tokens", token, readControlVersion(api)));
        }
    }

    @Command(name = "list", description = "Lists the names and scopes of the tokens.")
    static final class ListAll extends ApiCommand {
        @Override
        boolean execute(ApiClient api) {
            return printResponse(api.get("/v1/tokens"));
        }
    }

    @Command(name = "revoke", description = "Revokes a token. Exits with 1 if a node has not confirmed that.")
    static final class Revoke extends ChangeCommand {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        private String name;

        @Override
        boolean execute(ApiClient api) {
            JsonNode response =
                    sendChange(api, "DELETE", ApiClient.formatPath("tokens", name), null, readControlVersion(api));
            JsonNode unconfirmedIds = response.path("unconfirmedNodeIds");
            if (!unconfirmedIds.isEmpty()) {
                printWarning("token '" + name + "' is revoked, but nodes " + unconfirmedIds
                        + " have not confirmed that, and may accept it until they reconnect");
            }
            return printResponse(response) && unconfirmedIds.isEmpty();
        }
    }
}
