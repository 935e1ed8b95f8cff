package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.gridmarket.files.DurableFiles;

/** Names and reads the files of a log and its snapshots. */
final class LogFiles {
    private LogFiles() {}

    /** Fills {@code buffer}, which must be at position 0, from {@code offset} of {@code file}, and flips it. */
    static ByteBuffer readFully(Path file, FileChannel channel, long offset, ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            if (readAt(file, channel, buffer, offset + buffer.position()) < 0) {
                throw new CorruptDataException(file, "shorter than " + (offset + buffer.limit()) + " bytes");
            }
        }
        return buffer.flip();
    }

    static byte[] readAllBytes(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return readFully(file, channel, 0, ByteBuffer.allocate(Math.toIntExact(channel.size())))
                    .array();
        }
    }

    /** Reads once. A file that opens and cannot be read has a bad sector, or fails a checksum of its file system. */
    static int readAt(Path file, FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
        try {
            return channel.read(buffer, offset);
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            throw new CorruptDataException(file, "offset " + offset + " is unreadable: " + e.getMessage(), e);
        }
    }

    /** Formats a log index as a file name that sorts numerically. */
    static String formatIndex(long index) {
        return String.format(Locale.ROOT, "%019d", index);
    }

    /** Returns the children of {@code directory} that are named by {@link #formatIndex} plus {@code suffix}, by index. */
    static NavigableMap<Long, Path> listByIndex(Path directory, String suffix) throws IOException {
        NavigableMap<Long, Path> paths = new TreeMap<>();
        for (Path path : DurableFiles.listDirectory(directory)) {
            String name = path.getFileName().toString();
            if (name.matches("\\d{19}" + Pattern.quote(suffix))) {
                paths.put(Long.parseLong(name.substring(0, name.length() - suffix.length())), path);
            }
        }
        return paths;
    }
}
