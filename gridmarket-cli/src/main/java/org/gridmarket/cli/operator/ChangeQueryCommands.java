package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that list what operators have set. */
public final class ChangeQueryCommands {
    private ChangeQueryCommands() {}

    @Command(name = "limits", description = "Lists the limits of all markets.", footer = """

            A limit's source is 'operator' for the API, 'scenario' for a row of events.csv, or 'upgrade' if a \
            release before 0.3.0 stored it. Each row applies once, so a rerun does not restore a limit that an \
            operator has removed.""")
    public static final class ListLimits extends ApiCommand {
        @Option(
                names = "--source",
                paramLabel = "SOURCE",
                description = "Only those from operator, scenario or upgrade.")
        private @Nullable String source;

        @Override
        boolean execute(ApiClient api) {
            return printResponse(
                    api.get("/v1/limits" + ApiClient.formatQuery(ApiClient.collectFields("source", source))));
        }
    }

    @Command(
            name = "changes",
            description = "Lists the latest operator changes, with caller, reason and values.",
            footer = """

            The record keeps at least the last 16 changes of each kind, and about 250 of a market's limits, 80 of \
            its margin and 500 of tokens. A version is accepted for as long as the record reaches back to it, \
            and an idempotency key is recognized for at least 24 hours. Measurements are not recorded.""")
    public static final class ListChanges extends ApiCommand {
        /** Enough for both directions of a limit. */
        private static final int MAX_ELEMENT_COUNT = 2;

        @Parameters(arity = "0..1", paramLabel = "MARKET", description = "The market id (default: the whole cluster).")
        private @Nullable String marketId;

        @Option(names = "--action", paramLabel = "ACTION", description = "Only this action, such as remove_limit.")
        private @Nullable String action;

        @Option(
                names = "--before",
                paramLabel = "TIME",
                description = "Only changes before this ISO 8601 time or date.")
        private @Nullable String before;

        @Option(names = "--limit", defaultValue = "20", paramLabel = "N", description = "The most rows (default: 20).")
        private int limit;

        @Override
        boolean execute(ApiClient api) {
            JsonNode page = api.get("/v1/changes"
                    + ApiClient.formatQuery(ApiClient.collectFields(
                            "marketId",
                            marketId,
                            "action",
                            action,
                            "before",
                            Times.of(api).expand(before),
                            "limit",
                            limit)));
            if (!printsJson) {
                page.path("changes").forEach(change -> summarizeValues((ObjectNode) change));
            }
            return printResponse(page);
        }

        /** Gives each value one cell, which holds only the first elements of a long list. */
        private static void summarizeValues(ObjectNode change) {
            for (String name : List.of("oldValue", "newValue")) {
                String text = change.remove(name)
                        .propertyStream()
                        .map(member -> member.getKey() + "="
                                + (member.getValue().isArray()
                                        ? summarizeList(member.getValue())
                                        : TextRenderer.formatValue(member.getValue())))
                        .collect(Collectors.joining(" "));
                change.put(name, text.isEmpty() ? "-" : text);
            }
        }

        private static String summarizeList(JsonNode list) {
            int omittedCount = list.size() - MAX_ELEMENT_COUNT;
            return list.valueStream()
                    .limit(MAX_ELEMENT_COUNT)
                    .map(TextRenderer::formatValue)
                    .collect(Collectors.joining(", ", "[", omittedCount > 0 ? " and " + omittedCount + " more]" : "]"));
        }
    }
}
