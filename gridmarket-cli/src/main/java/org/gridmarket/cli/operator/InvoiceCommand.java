package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import org.gridmarket.cli.invoice.InvoiceRun;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.client.ClientException;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes the invoices of a period. */
@Command(
        name = "invoice",
        description = "Writes each aggregator's invoice for a final period, with lines by device and slot.",
        footer = """

        The period covers whole slots that have ended, and at most 100 days. With an aggregator's token, the command \
        writes only that invoice, without readings and without the comparison with settlement.

        Readings may be in any order. Rows outside the period are ignored, an empty energy is a missing reading, and \
        an unknown device, a repeated row or over twice the device's highest rating is an error. An imbalance belongs \
        to the device's owner at the start of the slot. A slot in which the device was not enrolled is skipped, with a \
        warning.

        The output directory temporarily holds 17 bytes for each schedule change and reading.""")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class InvoiceCommand extends ApiCommand {
    private static final Duration MAX_PERIOD = Duration.ofDays(100);

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TIME",
            description = "The start of the period: an ISO 8601 time, or a date in UTC.")
    private String from;

    @Option(names = "--to", required = true, paramLabel = "TIME", description = "The exclusive end of the period.")
    private String to;

    @Option(
            names = "--readings",
            paramLabel = "FILE",
            description = "Meter readings, as device_id,start,energy_kwh. Adds each device's imbalance.")
    private @Nullable Path readingsFile;

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "D",
            description = "Receives invoices.csv, lines.csv and, with readings, missing_readings.csv.")
    private Path outputDirectory;

    @Mixin
    CsvOptions csvOptions;

    @Override
    boolean execute(ApiClient api) throws InterruptedException {
        long fromMillis = parseTime("--from", from, api);
        long toMillis = parseTime("--to", to, api);
        if (toMillis <= fromMillis || toMillis - fromMillis > MAX_PERIOD.toMillis()) {
            throw new InvalidInputException("--to '" + to + "' must be after --from '" + from + "', by at most "
                    + MAX_PERIOD.toDays() + " days");
        }
        return runWithGridClient(client -> {
            try {
                Path file = new InvoiceRun(client, fromMillis, toMillis, readingsFile != null, this::printWarning)
                        .writeInvoices(outputDirectory, readingsFile);
                return printResponse(JsonNodeFactory.instance.objectNode().put("invoices", file.toString()));
            } catch (ClientException exception) {
                throw exception.getKind() == ClientException.Kind.EXPIRED
                        ? new InvalidInputException(String.valueOf(exception.getMessage()), exception)
                        : exception;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    private static long parseTime(String option, String text, ApiClient api) {
        try {
            return OffsetDateTime.parse(Times.of(api).expand(text)).toInstant().toEpochMilli();
        } catch (DateTimeException | ArithmeticException exception) {
            throw new InvalidInputException(
                    option + " '" + text + "' is invalid: expected an ISO 8601 time with an offset, or a date",
                    exception);
        }
    }
}
