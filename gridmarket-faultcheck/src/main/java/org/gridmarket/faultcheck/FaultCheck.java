package org.gridmarket.faultcheck;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.faultcheck.history.Availability;
import org.gridmarket.faultcheck.history.Backlog;
import org.gridmarket.faultcheck.history.Findings;
import org.gridmarket.faultcheck.history.HistoryChecker;
import org.gridmarket.faultcheck.history.LogCheck;
import org.gridmarket.faultcheck.history.Promise;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.faultcheck.injection.ClusterObserver;
import org.gridmarket.faultcheck.injection.Fault;
import org.gridmarket.faultcheck.injection.FaultCluster;
import org.gridmarket.faultcheck.injection.FaultResult;
import org.gridmarket.faultcheck.injection.FaultSchedule;
import org.gridmarket.faultcheck.workload.CheckScenario;
import org.gridmarket.faultcheck.workload.Workload;
import org.gridmarket.faultcheck.workload.WorkloadOptions;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.replication.ReplicationOptions;
import org.gridmarket.scenario.result.SettlementWriter;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.ClusterMonitor;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.server.launcher.ScenarioLoader;

/** One run of the fault check. It ends at the first violation, and leaves its record in the output directory. */
public final class FaultCheck {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** What happens to the cluster during or after the workload. */
    @FunctionalInterface
    private interface Disturbance {
        void run(Recorder recorder) throws IOException, InterruptedException, ExecutionException;
    }

    private final Path outputDirectory;
    private final WorkloadOptions workloadOptions;
    private final Consumer<String> output;
    private final Findings findings = new Findings();

    public FaultCheck(Path outputDirectory, WorkloadOptions workloadOptions, Consumer<String> output)
            throws IOException {

        if (!MoreFiles.listFiles(Files.createDirectories(outputDirectory)).isEmpty()) {
            throw new InvalidInputException("output directory " + outputDirectory + " is not empty");
        }
        this.outputDirectory = outputDirectory;
        this.workloadOptions = workloadOptions;
        this.output = output;
    }

    /** Starts a local cluster, injects the faults, and then checks its logs too. */
    public Findings checkLocalCluster(
            LocalClusterOptions options, List<Fault> kinds, int faultCount, Duration failoverLimit)
            throws IOException, InterruptedException {
        CheckScenario scenario = new CheckScenario(
                options.clock().simulated() ? options.clock().startMillis() : System.currentTimeMillis());
        List<FaultResult> results = new ArrayList<>();
        Consumer<FaultResult> listener = result -> {
            results.add(result);
            output.accept(String.format(Locale.ROOT, "%4d  %s", results.size(), result));
        };
        try (FaultCluster cluster = new FaultCluster()) {
            ClusterFile clusterFile =
                    cluster.startCluster(options, scenario, getRetention(), outputDirectory.resolve("injection"));
            try (GridClient client = createClient(clusterFile)) {
                new ClusterMonitor(client, () -> {}).awaitHealthy();
                BiFunction<Recorder, List<String>, FaultSchedule> schedules = (recorder, feederIds) -> {
                    Backlog backlog = new Backlog();
                    recorder.addListener(backlog);
                    return new FaultSchedule(
                            cluster,
                            new ClusterObserver(client, recorder, backlog, findings, feederIds),
                            workloadOptions.seed());
                };
                recordRun(
                        clusterFile,
                        client,
                        scenario,
                        recorder -> schedules
                                .apply(recorder, scenario.listFeederIds())
                                .injectFaults(kinds, faultCount, listener),
                        recorder -> {
                            if (kinds.contains(Fault.LOSSY_RECOVERY)) {
                                schedules.apply(recorder, List.of()).injectLossyRecoveries(listener);
                            }
                        });
            }
            cluster.checkNoDivergence(findings);
        }
        FaultTable.formatLines(results).forEach(output);
        if (findings.isClean()) {
            LogCheck.checkLogs(options.directory(), outputDirectory, workloadOptions.retention() != null, findings);
        }
        results.stream()
                .filter(result -> result.fault().hasFailoverLimit())
                .forEach(result -> findings.checkThat(
                        Promise.FAILOVER, result.maxUnmovedLatency().compareTo(failoverLimit) <= 0, result::toString));
        return findings;
    }

    /** Loads the check's grid into a running, empty cluster, and records while someone else injects faults. */
    public Findings checkRemoteCluster(ClusterFile cluster, Duration duration)
            throws IOException, InterruptedException {
        try (GridClient client = createClient(cluster)) {
            ClusterMonitor monitor = new ClusterMonitor(client, () -> {});
            if (monitor.awaitHealthy().getLoad().getPhase() == Load.Phase.LOADED) {
                throw new InvalidInputException(
                        "the cluster already has markets; the check needs a new one from cluster init");
            }
            CheckScenario scenario = new CheckScenario(
                    Futures.await(client.getQueries().getClock()).readingMillis());
            new ScenarioLoader(scenario).loadInto(client, monitor);
            recordRun(
                    cluster,
                    client,
                    scenario,
                    recorder -> reportAvailability(recorder, scenario.listFeederIds(), duration),
                    recorder -> {});
        }
        return findings;
    }

    private void reportAvailability(Recorder recorder, List<String> feederIds, Duration duration)
            throws InterruptedException {
        output.accept("Recording for " + duration.toSeconds() + " s. Inject faults now, and heal them before the end.");
        for (Duration elapsed = Duration.ZERO;
                elapsed.compareTo(duration) < 0;
                elapsed = elapsed.plus(REPORT_INTERVAL)) {
            Availability availability = new Availability();
            recorder.addListener(availability);
            Thread.sleep(REPORT_INTERVAL.toMillis());
            recorder.removeListener(availability);
            output.accept(String.format(
                    Locale.ROOT,
                    "%s  longest wait %6d ms, %2d silent feeders; cut-off feeders filled %d orders and queued %d",
                    Instant.now().truncatedTo(ChronoUnit.SECONDS),
                    availability.getMaxLatency(feederIds).toMillis(),
                    availability.listSilentFeeders(feederIds).size(),
                    availability.getCutOffFillCount(),
                    availability.getCutOffQueuedCount()));
        }
    }

    private void recordRun(
            ClusterFile cluster,
            GridClient client,
            CheckScenario scenario,
            Disturbance disturbance,
            Disturbance finalDisturbance)
            throws IOException, InterruptedException {
        HistoryChecker checker = new HistoryChecker(
                findings,
                scenario.getNetwork(),
                Futures.await(client.getQueries().getClock()),
                getRetention(),
                CheckScenario.MAX_SUPPLY_PRICE);
        try (Recorder recorder = new Recorder(outputDirectory)) {
            recorder.addListener(checker);
            Workload workload = new Workload(cluster, client, recorder, scenario, workloadOptions);
            try {
                runUntilViolation(workload, () -> {
                    disturbance.run(recorder);
                    SettlementWriter.write(outputDirectory, workload.finishRun());
                    return true;
                });
            } finally {
                // Closing the clients fails their pending commands, which would hide the cause of a failed run.
                recorder.removeListener(checker);
                workload.close();
            }
            if (findings.isClean()) {
                finalDisturbance.run(recorder);
            }
        } catch (ExecutionException | ClusterException | ClientException e) {
            findings.addViolation(Promise.RECOVERY, "the run did not complete: " + Throwables.getRootCause(e));
        }
        checker.formatCoverage().forEach(output);
    }

    private void runUntilViolation(Workload workload, Callable<?> task)
            throws InterruptedException, ExecutionException {
        ExecutorService thread = Executors.newSingleThreadExecutor();
        try {
            Future<?> result = thread.submit(task);
            while (findings.isClean() && !result.isDone()) {
                workload.checkRunning();
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
            if (result.isDone()) {
                result.get();
            }
        } finally {
            thread.shutdownNow();
            Uninterruptibles.awaitTerminationUninterruptibly(thread);
        }
    }

    private Duration getRetention() {
        return Objects.requireNonNullElse(workloadOptions.retention(), ReplicationOptions.DEFAULTS.archiveRetention());
    }

    private static GridClient createClient(ClusterFile cluster) {
        return GridClient.create(ClientOptions.of(cluster).withTimeout(Workload.CLIENT_TIMEOUT));
    }
}
