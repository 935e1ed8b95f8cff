package org.gridmarket.replication.storage;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** An archive file is a range of log records in the segment format, compressed as one Zstandard stream. */
final class ArchiveFiles {
    static final String SUFFIX = ".log.zst";

    private static final int COMPRESSION_LEVEL = 1;

    private ArchiveFiles() {}

    static void writeRecords(Path file, SegmentedLog log, long firstIndex, long lastIndex) throws IOException {
        try (OutputStream fileOutput = DirectFiles.createFile(file);
                OutputStream output = new ZstdOutputStreamNoFinalizer(fileOutput, COMPRESSION_LEVEL)) {
            output.write(FileFormat.encodeBlock(new byte[0]));
            WritableByteChannel channel = Channels.newChannel(output);
            log.forEachRecord(firstIndex, lastIndex, record -> {
                channel.write(RecordHeader.encode(record, lastIndex));
                channel.write(record.payload());
            });
        }
    }

    static void forEachRecord(Path file, RecordVisitor visitor) throws IOException {
        try (InputStream input = new BufferedInputStream(new ZstdInputStreamNoFinalizer(Files.newInputStream(file)))) {
            FileFormat.decodeBlock(file, input.readNBytes(FileFormat.EMPTY_BLOCK_BYTES));
            byte[] headerBytes = input.readNBytes(RecordHeader.BYTES);
            while (headerBytes.length > 0) {
                RecordHeader header = RecordHeader.decode(ByteBuffer.wrap(headerBytes), 0);
                LogRecord record = header == null
                        ? null
                        : header.attachPayload(ByteBuffer.wrap(input.readNBytes(header.payloadBytes())));
                if (record == null) {
                    throw new CorruptDataException(file, "an archived record is damaged");
                }
                visitor.visit(record);
                headerBytes = input.readNBytes(RecordHeader.BYTES);
            }
        }
    }
}
