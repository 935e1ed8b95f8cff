package org.gridmarket.cli.options;

/** The root of the command tree. */
public interface Invocation {
    /** Returns the time since the operator started the command, which includes the start of the JVM. */
    long getStartupMillis();
}
