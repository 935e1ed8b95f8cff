package org.gridmarket.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.gridmarket.cli.options.Invocation;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command on a cluster, with the time at which it started. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class ClusterAction implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    private Instant startTime;

    /** Runs the command, and returns false for exit code 1. */
    protected abstract boolean execute(PrintWriter output) throws IOException, InterruptedException;

    /** Returns the real time at which the operator started the command. */
    protected Instant getStartTime() {
        return startTime;
    }

    protected PrintWriter getErrorOutput() {
        return spec.commandLine().getErr();
    }

    @Override
    public Integer call() throws Exception {
        startTime = Instant.now().minusMillis(((Invocation) spec.root().userObject()).getStartupMillis());
        return execute(spec.commandLine().getOut()) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
