package org.gridmarket.core.network;

import java.util.HexFormat;

/**
 * The identity of a limit row of a scenario.
 *
 * @param fileHash a hash of all limit rows of the file, so an edited file is another file
 * @param number the row's position in order of time, from 1
 */
public record FileRow(int fileHash, int number) {
    /** For a driver that applies each row of one file exactly once and in order, as a simulation does. */
    public static final FileRow NONE = new FileRow(0, 0);

    public String formatLimitId() {
        return formatFilePrefix() + number;
    }

    /** Returns the prefix of the limit ids of all rows of the file. */
    public String formatFilePrefix() {
        return LimitSource.SCENARIO.getIdPrefix() + HexFormat.of().toHexDigits(fileHash) + "-";
    }
}
