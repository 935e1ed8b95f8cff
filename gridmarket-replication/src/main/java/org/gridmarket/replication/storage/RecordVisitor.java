package org.gridmarket.replication.storage;

import java.io.IOException;

/** Receives log records in index order. */
@FunctionalInterface
public interface RecordVisitor {
    void visit(LogRecord record) throws IOException;
}
