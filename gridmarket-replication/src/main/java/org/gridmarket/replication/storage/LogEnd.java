package org.gridmarket.replication.storage;

/**
 * Where a damaged log ends.
 *
 * @param position the last entry of which it has a trace
 * @param hiddenBytes the unreadable bytes after that entry's header, which may hold later entries
 */
public record LogEnd(LogPosition position, long hiddenBytes) {}
