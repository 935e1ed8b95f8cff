package org.gridmarket.shard.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The name of a history file: its start position, its end position unless it is raw, and a versioned suffix. */
record SegmentName(long startPosition, long endPosition, String suffix) {
    static final String RECORDS_SUFFIX = ".v1.history";
    static final String COMPRESSED_SUFFIX = ".v2.compressed";
    static final String STATEMENTS_SUFFIX = ".v2.statements";
    static final long NO_END = -1;

    private static final Pattern PATTERN = Pattern.compile("(\\d{19})(?:-(\\d{19}))?(\\..*)");

    static SegmentName parse(Path file) throws IOException {
        Matcher name = PATTERN.matcher(file.getFileName().toString());
        if (name.matches()) {
            String suffix = name.group(3);
            long endPosition = name.group(2) == null ? NO_END : Long.parseLong(name.group(2));
            boolean isBlockFile = suffix.equals(COMPRESSED_SUFFIX) || suffix.equals(STATEMENTS_SUFFIX);
            if (suffix.equals(RECORDS_SUFFIX) || (isBlockFile && endPosition != NO_END)) {
                return new SegmentName(Long.parseLong(name.group(1)), endPosition, suffix);
            }
        }
        throw new IOException(file + " is not a history file of format version 1 or 2");
    }

    static SegmentName of(History.Segment segment, String suffix) {
        return new SegmentName(segment.startPosition(), segment.endPosition(), suffix);
    }

    History.Form getForm() {
        if (endPosition == NO_END) {
            return History.Form.RAW;
        }
        return suffix.equals(COMPRESSED_SUFFIX) ? History.Form.COMPRESSED : History.Form.COMPACTED;
    }

    Path resolveIn(Path directory) {
        String format = endPosition == NO_END ? "%1$019d%3$s" : "%019d-%019d%s";
        return directory.resolve(String.format(Locale.ROOT, format, startPosition, endPosition, suffix));
    }
}
