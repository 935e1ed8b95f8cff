package org.gridmarket.shard;

import java.io.IOException;

/** The versions of a shard's stored formats. Each earlier version is still read. */
final class FormatVersions {
    static final int LOG_ENTRY = 2;
    static final int SNAPSHOT = 2;
    static final int SKIPPED_INPUTS = 1;

    private FormatVersions() {}

    static void check(String source, int actualVersion, int supportedVersion) throws IOException {
        if (actualVersion < 1 || actualVersion > supportedVersion) {
            throw new IOException(source + " has format version " + actualVersion
                    + ", but this program reads up to version " + supportedVersion);
        }
    }
}
