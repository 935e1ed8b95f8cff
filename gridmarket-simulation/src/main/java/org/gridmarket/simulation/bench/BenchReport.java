package org.gridmarket.simulation.bench;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.Violations;

/**
 * The figures of a run, as a JSON file.
 *
 * <table>
 *   <tr><th>Field <th>Meaning
 *   <tr><td>{@code commandsPerSecond} <td>Decided commands that were due in the measured period, over the time until
 *       the last decision
 *   <tr><td>{@code p50Millis}, {@code p99Millis}, {@code p999Millis}, {@code maxMillis} <td>Latency, retries included,
 *       rounded up by at most 1%
 *   <tr><td>{@code worstWindow} <td>The 10 s, starting at any second, with the highest p99
 *   <tr><td>{@code overloadRefusals} <td>Commands refused for overload, per attempt. They are retried
 *   <tr><td>{@code violations}, {@code failures}, {@code failedOperations} <td>Failed checks, commands without a
 *       decision, and failed changes of supply or limits
 *   <tr><td>{@code meetsLatencyTarget} <td>The overall p99 is at most 100 ms, with no refusal, failure or violation
 *   <tr><td>{@code nodeCpuPercent} <td>The busy share of each node's cores, including the kernel, other processes and
 *       steal time
 *   <tr><td>{@code followerLagEntries} <td>The most unapplied entries on an executing replica at the end of a step. Up
 *       to about 20 is normal; about 100 mean that the node has no spare CPU, and its follower competes with its
 *       leader
 *   <tr><td>{@code standbyLagEntries} <td>The same for a standby, from its copied snapshot. Up to about 1,200 is
 *       normal
 *   <tr><td>{@code generatorSaturated} <td>In some 10 s, a load host used 90% of its cores, or over 1% of commands
 *       left more than 10 ms late ({@code lateCommands}). Latency then overstates the cluster's
 *   <tr><td>{@code maxQuoteAgeMillis}, {@code maxExecutedQuoteAgeMillis} <td>The oldest that a feeder's latest quote
 *       became at a client, and the oldest on which a fill executed
 *   <tr><td>{@code maxEventLagMillis} <td>The longest time from an event's market time to its delivery
 *   <tr><td>{@code energyServedPercent} <td>The firm share of the live orders' energy at the end. Much is held back
 *       until each gate, so this compares versions; it is not what a night delivers
 *   <tr><td>{@code bindingLimits} <td>By level, the nodes with a slot loaded to 95%
 *   <tr><td>{@code herd} <td>Its latency, the shares of decisions that changed a schedule and that both released and
 *       filled, and the seconds until p99 is 100 ms again
 *   <tr><td>{@code storm} <td>Deratings sent, deratings effective at the end, and curtailment events
 *   <tr><td>{@code measurements} <td>Measurements sent, the slowest call, and curtailment events
 *   <tr><td>{@code step1}, ..., {@code warmUp}, {@code timeSeries} <td>Each step, the warm-up, and each second by
 *       intended send time
 * </table>
 */
public final class BenchReport {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);
    private static final String RAW_FIELD = "raw";
    private static final double TARGET_P99_MILLIS = 100;
    private static final int WINDOW_SECONDS = 10;
    private static final int SATURATED_CPU_PERCENT = 90;

    private final BenchResult result;
    private final Measurements measurements;
    private final LoadProfile load;
    private final Period measured;
    private final List<Period> windows;
    private final Violations finalViolations = new Violations();

    /** If {@code result} covers all load machines, this also checks the limits and the settlement. */
    public BenchReport(BenchScenario scenario, BenchResult result) {
        this.result = result;
        measurements = result.measurements;
        load = result.settings.workload().load();
        measured = sumSeconds(0, load.durationSeconds());
        windows = listWindows(0, load.durationSeconds());
        if (result.coversAllPartitions()) {
            result.finalState.checkLimitsAndCharges(scenario, finalViolations);
        }
    }

    /** Reads the raw results from a file that {@link #write} wrote. */
    public static BenchResult readResult(Path path) {
        try {
            return MAPPER.readerFor(BenchResult.class).at("/" + RAW_FIELD).readValue(path.toFile());
        } catch (IOException exception) {
            throw new InvalidInputException(
                    path + ": cannot read a benchmark result: " + exception.getMessage(), exception);
        }
    }

    public void write(Path path) throws IOException {
        ObjectNode json = buildSummary();
        addPeriod(json.putObject("warmUp"), Period.sum(measurements.seconds().subList(0, load.warmUpSeconds())));
        ArrayNode series = json.putArray("timeSeries");
        for (int index = 0; index < load.computeTotalSeconds(); index++) {
            Period second = measurements.seconds().get(index);
            addPeriod(
                    series.addObject()
                            .put("second", index - load.warmUpSeconds())
                            .put("decisionsReceived", second.decisionsReceived),
                    second);
        }
        json.putPOJO(RAW_FIELD, result);
        MAPPER.writerWithDefaultPrettyPrinter().writeValue(path.toFile(), json);
    }

    /** Returns whether every command got a decision and no check failed. A slow run can still be correct. */
    public boolean isCorrect() {
        return countViolations() == 0
                && Period.sum(measurements.seconds()).failures == 0
                && getTotal(Total.FAILED_OPERATIONS) == 0;
    }

    /** Returns the headline figures, one per line. */
    public String formatSummary() {
        return buildSummary().properties().stream()
                .map(field -> String.format(Locale.ROOT, "%-28s %s%n", field.getKey(), field.getValue()))
                .collect(Collectors.joining());
    }

    ObjectNode buildSummary() {
        // A backlog lengthens the period, so a cluster that falls behind is not credited with the offered rate.
        double elapsedSeconds =
                Math.max(load.durationSeconds(), getTotal(Total.MAX_DECISION_TIME_MICROS) / 1e6 - load.warmUpSeconds());
        double commandsPerSecond = (measured.getCommandCount() - measured.failures) / elapsedSeconds;
        Servers servers = result.settings.servers();
        ObjectNode json = MAPPER.createObjectNode()
                .put("commandsPerSecond", Math.round(commandsPerSecond))
                .put(
                        "commandsPerSecondPerCore",
                        Math.round(commandsPerSecond / servers.nodes() / servers.coresPerNode()));
        addPeriod(json, measured);
        Period worstWindow = findWorst(windows);
        addPeriod(json.putObject("worstWindow").put("startSecond", windows.indexOf(worstWindow)), worstWindow);
        json.put("maxQuoteAgeMillis", getTotal(Total.MAX_QUOTE_AGE_MILLIS))
                .put("maxExecutedQuoteAgeMillis", getTotal(Total.MAX_EXECUTED_QUOTE_AGE_MILLIS))
                .put("maxEventLagMillis", getTotal(Total.MAX_EVENT_LAG_MILLIS))
                .put("followerLagEntries", measured.followerLagEntries)
                .put("standbyLagEntries", measured.standbyLagEntries)
                .put("violations", countViolations());
        ArrayNode examples = json.putArray("violationExamples");
        measurements.violationExamples().forEach(examples::add);
        finalViolations.listExamples().forEach(examples::add);
        json.put("meetsLatencyTarget", result.coversAllPartitions() && isCorrect() && meetsLatencyTarget(measured));
        if (load.rates().size() > 1) {
            addSteps(json);
        }
        if (load.herdSeconds() > 0) {
            addHerd(json.putObject("herd"));
        }
        addDisturbances(json);
        addWorkload(json);
        addResources(json);
        json.set("settings", MAPPER.valueToTree(result.settings));
        return json;
    }

    private void addSteps(ObjectNode json) {
        for (int index = 0; index < load.rates().size(); index++) {
            int fromSecond = load.computeStepStartSecond(index) - load.warmUpSeconds();
            int toSecond = load.computeStepStartSecond(index + 1) - load.warmUpSeconds();
            Period step = sumSeconds(fromSecond, toSecond);
            addPeriod(
                    json.putObject("step" + (index + 1))
                            .put("rate", load.rates().get(index))
                            .put(
                                    "worstWindowP99Millis",
                                    findWorst(listWindows(fromSecond, toSecond)).computeLatencyMillis(99))
                            .put("followerLagEntries", step.followerLagEntries)
                            .put("standbyLagEntries", step.standbyLagEntries),
                    step);
        }
    }

    private void addHerd(ObjectNode json) {
        int endSecond = load.herdStartSeconds() + load.herdSeconds();
        Period herd = sumSeconds(load.herdStartSeconds(), endSecond);
        addPeriod(json, herd);
        json.put("changedSchedulePercent", divide(100 * getTotal(Total.HERD_CHANGES), herd.getCommandCount()))
                .put("movedSchedulePercent", divide(100 * getTotal(Total.HERD_MOVES), herd.getCommandCount()));
        IntStream.range(endSecond, load.durationSeconds())
                .filter(second -> meetsLatencyTarget(sumSeconds(second, second + 1)))
                .findFirst()
                .ifPresent(second -> json.put("recoverySeconds", second - endSecond));
    }

    private void addDisturbances(ObjectNode json) {
        long boundarySecond = Math.floorDiv(Workload.SLOT_BOUNDARY_MILLIS - getTotal(Total.MAX_START_MILLIS), 1000);
        if (boundarySecond < load.durationSeconds()) {
            json.put("slotBoundarySecond", boundarySecond);
        }
        if (getTotal(Total.DERATINGS) > 0) {
            json.putObject("storm")
                    .put("deratings", getTotal(Total.DERATINGS))
                    .put(
                            "effectiveDeratings",
                            result.finalState.effectiveDeratings().size())
                    .put("curtailments", getTotal(Total.CURTAILMENTS));
        }
        if (getTotal(Total.MEASUREMENTS) > 0) {
            json.putObject("measurements")
                    .put("count", getTotal(Total.MEASUREMENTS))
                    .put("maxCallMillis", getTotal(Total.MAX_MEASUREMENT_CALL_MILLIS))
                    .put("curtailments", getTotal(Total.CURTAILMENTS));
        }
        json.put("failedOperations", getTotal(Total.FAILED_OPERATIONS));
    }

    private void addWorkload(ObjectNode json) {
        long commandCount = measured.getCommandCount();
        json.put("energyServedPercent", divide(100 * getTotal(Total.FIRM_WH), getTotal(Total.REQUESTED_WH)))
                .put("liveOrders", getTotal(Total.LIVE_ORDERS))
                .put("marketRefusals", getTotal(Total.MARKET_REFUSALS))
                .put("eventsPerCommand", divide(getTotal(Total.EVENTS), commandCount))
                .put("scheduleChangesPerCommand", divide(getTotal(Total.SCHEDULE_CHANGES), commandCount))
                .put("quotesPerSecond", getTotal(Total.QUOTES) / load.durationSeconds());
        json.putObject("mixPercent")
                .put("place", divide(100 * getTotal(Total.PLACES), commandCount))
                .put("amend", divide(100 * getTotal(Total.AMENDMENTS), commandCount))
                .put("cancel", divide(100 * getTotal(Total.CANCELS), commandCount));
        json.putObject("bindingLimits")
                .put("feeder", getTotal(Total.BINDING_FEEDERS))
                .put("substation", getTotal(Total.BINDING_SUBSTATIONS))
                .put("gsp", getTotal(Total.BINDING_ROOTS));
    }

    private void addResources(ObjectNode json) {
        if (measurements.totals().containsKey(Total.MAX_SERVER_CPU_MILLIS)) {
            long cpuMillis = getTotal(Total.MAX_SERVER_CPU_MILLIS);
            json.put("serverCpuSeconds", divide(cpuMillis, 1000))
                    .put("serverCpuMicrosPerCommand", divide(1000 * cpuMillis, measured.decisionsReceived));
        }
        json.put("generatorSaturated", windows.stream().anyMatch(BenchReport::isGeneratorSaturated))
                .put("generatorCpuSeconds", divide(getTotal(Total.GENERATOR_CPU_MILLIS), 1000))
                .put("generatorGcMillis", getTotal(Total.GENERATOR_GC_MILLIS))
                .put("maxSendLagMillis", divide(getTotal(Total.MAX_SEND_LAG_MICROS), 1000))
                .put("bookFillSeconds", divide(getTotal(Total.MAX_BOOK_FILL_MILLIS), 1000));
    }

    private static void addPeriod(ObjectNode json, Period period) {
        json.put("commands", period.getCommandCount())
                .put("p50Millis", period.computeLatencyMillis(50))
                .put("p99Millis", period.computeLatencyMillis(99))
                .put("p999Millis", period.computeLatencyMillis(99.9))
                .put("maxMillis", period.computeLatencyMillis(100))
                .put("overloadRefusals", period.overloadRefusals)
                .put("failures", period.failures)
                .put("lateCommands", period.lateCommands)
                .put("generatorCpuPercent", computeGeneratorCpuPercent(period));
        ObjectNode nodes = json.putObject("nodeCpuPercent");
        period.nodeCpu.forEach((nodeId, usage) -> nodes.put(nodeId, usage.computePercent()));
    }

    /** Sums the seconds {@code [fromSecond, toSecond)} of the measured period. */
    private Period sumSeconds(int fromSecond, int toSecond) {
        return Period.sum(
                measurements.seconds().subList(load.warmUpSeconds() + fromSecond, load.warmUpSeconds() + toSecond));
    }

    /** Lists the windows that start at each second and lie in {@code [fromSecond, toSecond)}, or that range if it is shorter. */
    private List<Period> listWindows(int fromSecond, int toSecond) {
        int length = Math.min(WINDOW_SECONDS, toSecond - fromSecond);
        return IntStream.rangeClosed(fromSecond, toSecond - length)
                .mapToObj(second -> sumSeconds(second, second + length))
                .toList();
    }

    private static Period findWorst(List<Period> periods) {
        return Collections.max(periods, Comparator.comparingDouble(period -> period.computeLatencyMillis(99)));
    }

    private static boolean meetsLatencyTarget(Period period) {
        return period.failures == 0
                && period.overloadRefusals == 0
                && period.computeLatencyMillis(99) <= TARGET_P99_MILLIS;
    }

    /** More than 1% of late commands would show in the p99. */
    private static boolean isGeneratorSaturated(Period period) {
        return computeGeneratorCpuPercent(period) >= SATURATED_CPU_PERCENT
                || 100 * period.lateCommands > period.getCommandCount();
    }

    private static long computeGeneratorCpuPercent(Period period) {
        return period.generatorCpu.values().stream()
                .mapToLong(Period.CpuUsage::computePercent)
                .max()
                .orElse(0);
    }

    private long countViolations() {
        return getTotal(Total.VIOLATIONS) + finalViolations.getTotalCount();
    }

    private long getTotal(Total total) {
        return measurements.getTotal(total);
    }

    /** Returns the quotient to two decimal places, or 0 if {@code divisor} is 0. */
    private static double divide(long dividend, long divisor) {
        return divisor == 0 ? 0 : Math.round(100.0 * dividend / divisor) / 100.0;
    }
}
