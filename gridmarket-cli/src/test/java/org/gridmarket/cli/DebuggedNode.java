package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.ListeningConnector;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.server.launcher.LoopbackPorts;

/** A node process whose threads a test blocks through the JDK's debugger interface. */
final class DebuggedNode implements AutoCloseable {
    private final Process process;
    private final VirtualMachine machine;
    private final Path outputFile;

    private DebuggedNode(Process process, VirtualMachine machine, Path outputFile) {
        this.process = process;
        this.machine = machine;
        this.outputFile = outputFile;
    }

    /** Kills the process of {@code node}, and starts it again with its output in {@code outputDirectory}. */
    static DebuggedNode restartNode(ClusterFile.Node node, Path outputDirectory) throws Exception {
        ProcessHandle oldProcess = ProcessHandle.of(node.pid()).orElseThrow();
        oldProcess.destroyForcibly();
        oldProcess.onExit().get();

        ListeningConnector connector = Bootstrap.virtualMachineManager().listeningConnectors().stream()
                .filter(candidate -> candidate.transport().name().equals("dt_socket"))
                .findFirst()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        arguments.get("localAddress").setValue(LoopbackPorts.HOST);
        arguments.get("timeout").setValue("60000");
        String address = connector.startListening(arguments);
        try {
            List<String> command = new ArrayList<>(node.command());
            command.add(1, "-agentlib:jdwp=transport=dt_socket,suspend=n,address=" + address);
            Path outputFile = outputDirectory.resolve(node.id() + ".log");
            Process process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile())
                    .start();
            return new DebuggedNode(process, connector.accept(arguments), outputFile);
        } finally {
            connector.stopListening(arguments);
        }
    }

    /** Returns the time until the process has exited, which must be with code 0. */
    CompletableFuture<Duration> sendSigterm() {
        long startNanos = System.nanoTime();
        process.destroy();
        return process.onExit().thenApply(exited -> {
            assertThat(exited.exitValue()).isZero();
            return Duration.ofNanos(System.nanoTime() - startNanos);
        });
    }

    String readOutput() throws IOException {
        return Files.readString(outputFile);
    }

    void suspendThreads(String namePrefix) {
        List<ThreadReference> threads = machine.allThreads().stream()
                .filter(thread -> thread.name().startsWith(namePrefix))
                .toList();
        assertThat(threads).as("threads named %s*", namePrefix).isNotEmpty();
        threads.forEach(ThreadReference::suspend);
    }

    /** Suspends every thread that enters a method named {@code methodName} from now on. */
    void suspendThreadsAtCall(Class<?> type, String methodName) {
        for (Method method : machine.classesByName(type.getName()).get(0).methodsByName(methodName)) {
            if (!method.isNative()) {
                BreakpointRequest breakpoint = machine.eventRequestManager().createBreakpointRequest(method.location());
                breakpoint.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
                breakpoint.enable();
            }
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
