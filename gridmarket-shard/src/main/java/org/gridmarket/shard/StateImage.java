package org.gridmarket.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of a shard's snapshot, in memory. A leader updates its image from its markets and emits the changed bytes, with which a
 * follower patches an equal image. Neither interprets the bytes. It is not thread-safe.
 *
 * <p>A chunk is split into sections at the edges of its arrays, so that an array that grows shifts no other. A chunk's delta is its
 * index, its section count, and for each section its length and its runs. A run is a length, an offset and bytes; length 0 ends them.
 */
final class StateImage {
    /** A run ends at the first equal block of this size. */
    private static final int BLOCK_BYTES = 16;

    private final List<List<Section>> chunks = new ArrayList<>();
    private ByteBuffer chunkBuffer = ByteBuffer.allocate(0);
    private @Nullable Consumer<ByteBuffer> snapshotSink;
    private int snapshotChunkIndex;

    private static final class Section {
        byte[] bytes = new byte[0];
        int length;

        void setLength(int newLength) {
            if (newLength > bytes.length) {
                bytes = Arrays.copyOf(bytes, length == 0 ? newLength : newLength + newLength / 4);
            }
            length = newLength;
        }
    }

    /** Replaces a chunk, which may be the next one, and writes its delta unless {@code delta} is null. */
    @SuppressWarnings("ByteBufferBackingArray") // A codec's buffer starts at offset 0 of its array.
    void updateChunk(int chunkIndex, ByteBuffer chunk, IntList sectionEnds, @Nullable CodedOutputStream delta)
            throws IOException {
        List<Section> sections = resizeChunk(chunkIndex, sectionEnds.size());
        if (delta != null) {
            delta.writeUInt32NoTag(chunkIndex);
            delta.writeUInt32NoTag(sections.size());
        }
        for (int index = 0, offset = 0; index < sections.size(); offset = sectionEnds.getInt(index++)) {
            Section section = sections.get(index);
            int previousLength = section.length;
            section.setLength(sectionEnds.getInt(index) - offset);
            if (delta == null) {
                System.arraycopy(chunk.array(), offset, section.bytes, 0, section.length);
            } else {
                updateSection(section, Math.min(previousLength, section.length), chunk.array(), offset, delta);
            }
        }
    }

    /** Beyond {@code sharedLength} the two images can have different leftovers, so those bytes are always sent. */
    private static void updateSection(
            Section section, int sharedLength, byte[] source, int sourceOffset, CodedOutputStream delta)
            throws IOException {
        delta.writeUInt32NoTag(section.length);
        for (int end = 0; ; ) {
            int mismatch = end >= sharedLength
                    ? -1
                    : Arrays.mismatch(
                            section.bytes, end, sharedLength, source, sourceOffset + end, sourceOffset + sharedLength);
            int start = mismatch < 0 ? Math.max(end, sharedLength) : end + mismatch;
            end = start < sharedLength
                    ? findRunEnd(section, sharedLength, source, sourceOffset, start)
                    : section.length;
            delta.writeUInt32NoTag(end - start);
            if (end == start) {
                return;
            }
            delta.writeUInt32NoTag(start);
            delta.writeRawBytes(source, sourceOffset + start, end - start);
            System.arraycopy(source, sourceOffset + start, section.bytes, start, end - start);
        }
    }

    private static int findRunEnd(Section section, int sharedLength, byte[] source, int sourceOffset, int start) {
        for (int end = start + BLOCK_BYTES / 2; end + BLOCK_BYTES <= sharedLength; end += BLOCK_BYTES) {
            int offset = sourceOffset + end;
            if (Arrays.equals(section.bytes, end, end + BLOCK_BYTES, source, offset, offset + BLOCK_BYTES)) {
                return end;
            }
        }
        return section.length;
    }

    /** Applies the deltas of consecutive calls to the other image's {@link #updateChunk}. */
    void applyDeltas(ByteString deltas) throws IOException {
        ByteBuffer bytes = deltas.asReadOnlyByteBuffer().slice();
        CodedInputStream input = deltas.newCodedInput();
        while (!input.isAtEnd()) {
            for (Section section : resizeChunk(input.readUInt32(), input.readUInt32())) {
                section.setLength(input.readUInt32());
                for (int length = input.readUInt32(); length > 0; length = input.readUInt32()) {
                    int start = input.readUInt32();
                    bytes.get(input.getTotalBytesRead(), section.bytes, start, length);
                    input.skipRawBytes(length);
                }
            }
        }
    }

    /** Drops the chunks from {@code chunkCount} on. */
    void truncate(int chunkCount) {
        resize(chunks, chunkCount, ArrayList::new);
    }

    private List<Section> resizeChunk(int chunkIndex, int sectionCount) {
        continueSnapshot(Integer.MAX_VALUE);
        resize(chunks, Math.max(chunks.size(), chunkIndex + 1), ArrayList::new);
        resize(chunks.get(chunkIndex), sectionCount, Section::new);
        return chunks.get(chunkIndex);
    }

    private static <T> void resize(List<T> list, int size, Supplier<T> factory) {
        while (list.size() < size) {
            list.add(factory.get());
        }
        list.subList(size, list.size()).clear();
    }

    int computeChecksum() {
        CRC32C checksum = new CRC32C();
        chunks.forEach(sections -> sections.forEach(section -> checksum.update(section.bytes, 0, section.length)));
        return (int) checksum.getValue();
    }

    /** Returns the chunks. Each is valid until the next one is requested. */
    Iterable<ByteBuffer> getChunks() {
        return () -> IntStream.range(0, chunks.size()).mapToObj(this::joinChunk).iterator();
    }

    private ByteBuffer joinChunk(int chunkIndex) {
        List<Section> sections = chunks.get(chunkIndex);
        int length = sections.stream().mapToInt(section -> section.length).sum();
        chunkBuffer = length > chunkBuffer.capacity() ? ByteBuffer.allocate(length) : chunkBuffer.clear();
        sections.forEach(section -> chunkBuffer.put(section.bytes, 0, section.length));
        return chunkBuffer.flip();
    }

    /** Starts a snapshot. {@code sink} receives the chunks from {@link #continueSnapshot}, or before the next change. */
    void startSnapshot(Consumer<ByteBuffer> sink) {
        snapshotSink = sink;
        snapshotChunkIndex = 0;
    }

    /** Writes up to {@code chunkCount} more chunks, and returns whether no snapshot is in progress. */
    boolean continueSnapshot(int chunkCount) {
        for (int count = 0; count < chunkCount && snapshotSink != null; count++) {
            snapshotSink.accept(joinChunk(snapshotChunkIndex++));
            if (snapshotChunkIndex == chunks.size()) {
                snapshotSink = null;
            }
        }
        return snapshotSink == null;
    }
}
