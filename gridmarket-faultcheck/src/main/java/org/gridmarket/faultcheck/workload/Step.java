package org.gridmarket.faultcheck.workload;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** A blocking action of one of the workload's clients. */
@FunctionalInterface
interface Step {
    void run() throws InterruptedException, ExecutionException, TimeoutException;
}
