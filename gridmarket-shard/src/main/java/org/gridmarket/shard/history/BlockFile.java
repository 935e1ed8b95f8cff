package org.gridmarket.shard.history;

import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.gridmarket.protocol.v1.log.BlockIndex;
import org.gridmarket.replication.storage.DirectFiles;

/**
 * An immutable file of blocks, followed by their {@link BlockIndex} and that index's length and CRC-32C. The checksum is
 * inverted, so that zeros do not pass as an empty index.
 */
record BlockFile(Path path, BlockIndex index) {
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    /** Closing it completes the file, without an fsync. */
    static final class Writer implements Closeable {
        private final DataOutputStream output;
        private final BlockIndex.Builder index = BlockIndex.newBuilder();
        private long offset;

        Writer(Path path) throws IOException {
            output = new DataOutputStream(DirectFiles.createFile(path));
        }

        /** Returns the index, to which the caller adds the block's key. */
        BlockIndex.Builder addBlock(byte[] block) throws IOException {
            output.write(block);
            offset += block.length;
            return index.addEndOffsets(offset).addChecksums(computeChecksum(block));
        }

        @Override
        public void close() throws IOException {
            try (output) {
                byte[] bytes = index.build().toByteArray();
                output.write(bytes);
                output.writeInt(bytes.length);
                output.writeInt(~computeChecksum(bytes));
            }
        }
    }

    @FunctionalInterface
    private interface ChannelRead<T> {
        T run(FileChannel channel) throws IOException;
    }

    static BlockFile open(Path path) throws IOException {
        return readChannel(path, channel -> {
            long trailerOffset = channel.size() - TRAILER_BYTES;
            ByteBuffer trailer = ByteBuffer.wrap(HistoryFiles.readRange(path, channel, trailerOffset, channel.size()));
            byte[] index = HistoryFiles.readRange(path, channel, trailerOffset - trailer.getInt(), trailerOffset);
            return new BlockFile(path, BlockIndex.parseFrom(verifyChecksum(path, index, ~trailer.getInt())));
        });
    }

    byte[] readBlock(int blockIndex) throws IOException {
        return readChannel(path, channel -> {
            long startOffset = blockIndex == 0 ? 0 : index.getEndOffsets(blockIndex - 1);
            byte[] block = HistoryFiles.readRange(path, channel, startOffset, index.getEndOffsets(blockIndex));
            return verifyChecksum(path, block, index.getChecksums(blockIndex));
        });
    }

    private static <T> T readChannel(Path path, ChannelRead<T> read) throws IOException {
        try {
            return ArchiveTimeout.readFile(path, () -> {
                try (FileChannel channel = FileChannel.open(path)) {
                    return read.run(channel);
                }
            });
        } catch (IOException exception) {
            throw classifyFailure(path, exception);
        }
    }

    private static IOException classifyFailure(Path path, IOException failure) {
        return Files.isSymbolicLink(path) ? new UnreadableArchiveException(path, failure) : failure;
    }

    static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private static byte[] verifyChecksum(Path path, byte[] bytes, int expectedChecksum) throws IOException {
        if (computeChecksum(bytes) != expectedChecksum) {
            throw new InvalidRecordException(path, "has a block or an index with a wrong checksum");
        }
        return bytes;
    }
}
