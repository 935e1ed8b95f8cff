package org.gridmarket.replication.storage;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * An archive file is a range of log records, compressed as one Zstandard stream. In version 1 they are in the segment format.
 * Version 2 has blocks: a record count, the records' headers, and the length and bytes that the {@link ArchiveCodec} made
 * of their payloads.
 */
final class ArchiveFiles {
    private static final @Nullable ArchiveCodec CODEC = ServiceLoader.load(
                    ArchiveCodec.class, ArchiveCodec.class.getClassLoader())
            .findFirst()
            .orElse(null);
    private static final String BLOCKS_SUFFIX = ".v2.log.zst";
    static final String SUFFIX = CODEC == null ? ".log.zst" : BLOCKS_SUFFIX;

    private static final int COMPRESSION_LEVEL = 1;
    /** Holds several messages of every link, even on a shard with hundreds of remote children. */
    private static final int BLOCK_BYTES = 8 << 20;

    private ArchiveFiles() {}

    static void writeRecords(OutputStream fileOutput, SegmentedLog log, long firstIndex, long lastIndex)
            throws IOException {
        try (DataOutputStream output = new DataOutputStream(
                new BufferedOutputStream(new ZstdOutputStreamNoFinalizer(fileOutput, COMPRESSION_LEVEL)))) {
            output.write(FileFormat.encodeBlock(new byte[0]));
            BlockWriter writer = new BlockWriter(output, lastIndex);
            log.forEachRecord(firstIndex, lastIndex, writer);
            writer.writeBlock();
        }
    }

    static void forEachRecord(Path file, RecordVisitor visitor) throws IOException {
        try (DataInputStream input = new DataInputStream(
                new BufferedInputStream(new ZstdInputStreamNoFinalizer(Files.newInputStream(file))))) {
            FileFormat.decodeBlock(file, input.readNBytes(FileFormat.EMPTY_BLOCK_BYTES));
            while (hasRemaining(input)) {
                if (file.toString().endsWith(BLOCKS_SUFFIX)) {
                    readBlock(file, input, visitor);
                } else {
                    RecordHeader header = readHeader(file, input);
                    visitor.visit(requireIntact(
                            file, header.attachPayload(ByteBuffer.wrap(input.readNBytes(header.payloadBytes())))));
                }
            }
        }
    }

    private static void readBlock(Path file, DataInputStream input, RecordVisitor visitor) throws IOException {
        if (CODEC == null) {
            throw new IOException(file + " needs an ArchiveCodec, but the class path has none");
        }
        List<RecordHeader> headers = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            headers.add(readHeader(file, input));
        }
        List<ByteString> payloads = CODEC.decodePayloads(input.readNBytes(input.readInt()));
        for (int index = 0; index < headers.size(); index++) {
            visitor.visit(requireIntact(
                    file,
                    headers.get(index)
                            .attachPayload(ByteBuffer.wrap(payloads.get(index).toByteArray()))));
        }
    }

    private static boolean hasRemaining(InputStream input) throws IOException {
        input.mark(1);
        boolean result = input.read() >= 0;
        input.reset();
        return result;
    }

    private static RecordHeader readHeader(Path file, InputStream input) throws IOException {
        return requireIntact(file, RecordHeader.decode(ByteBuffer.wrap(input.readNBytes(RecordHeader.BYTES)), 0));
    }

    private static <T> T requireIntact(Path file, @Nullable T decoded) throws CorruptDataException {
        if (decoded == null) {
            throw new CorruptDataException(file, "an archived record is damaged");
        }
        return decoded;
    }

    private static final class BlockWriter implements RecordVisitor {
        private final DataOutputStream output;
        private final WritableByteChannel channel;
        private final long lastIndex;
        private final List<ByteBuffer> headers = new ArrayList<>();
        private final List<ByteString> payloads = new ArrayList<>();
        private long byteCount;

        BlockWriter(DataOutputStream output, long lastIndex) {
            this.output = output;
            this.channel = Channels.newChannel(output);
            this.lastIndex = lastIndex;
        }

        @Override
        public void visit(LogRecord record) throws IOException {
            if (CODEC == null) {
                channel.write(RecordHeader.encode(record, lastIndex));
                channel.write(record.payload());
                return;
            }
            byteCount += RecordHeader.BYTES + record.payload().remaining();
            headers.add(RecordHeader.encode(record, lastIndex));
            payloads.add(ByteString.copyFrom(record.payload()));
            if (byteCount >= BLOCK_BYTES) {
                writeBlock();
            }
        }

        void writeBlock() throws IOException {
            if (CODEC == null || headers.isEmpty()) {
                return;
            }
            output.writeInt(headers.size());
            for (ByteBuffer header : headers) {
                channel.write(header);
            }
            byte[] block = CODEC.encodePayloads(payloads);
            output.writeInt(block.length);
            output.write(block);
            headers.clear();
            payloads.clear();
            byteCount = 0;
        }
    }
}
