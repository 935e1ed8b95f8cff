package org.gridmarket.core.state;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map for records that are rarely read. It stores blocks of entries, each without the prefixes that its key and its value share
 * with the previous entry's. Any access decodes one block.
 */
public final class PackedMap {
    private static final int MAX_BLOCK_ENTRY_COUNT = 48;

    /** A block's node in the tree, its key and its array's header. */
    private static final int BLOCK_BYTES = 120;

    private final NavigableMap<String, byte[]> blocksByFirstKey = new TreeMap<>();
    private long allocatedBytes;

    public byte @Nullable [] find(String key) {
        Map.Entry<String, byte[]> block = blocksByFirstKey.floorEntry(key);
        return block == null ? null : decodeBlock(block.getValue()).get(key);
    }

    public void put(String key, byte[] value) {
        NavigableMap<String, byte[]> entries = removeBlock(key);
        entries.put(key, value);
        if (entries.size() > MAX_BLOCK_ENTRY_COUNT) {
            String middleKey = List.copyOf(entries.keySet()).get(entries.size() / 2);
            addBlock(entries.tailMap(middleKey, true));
            entries = entries.headMap(middleKey, false);
        }
        addBlock(entries);
    }

    public byte @Nullable [] remove(String key) {
        if (find(key) == null) {
            return null;
        }
        NavigableMap<String, byte[]> entries = removeBlock(key);
        byte[] value = entries.remove(key);
        addBlock(entries);
        return value;
    }

    public void forEach(BiConsumer<String, byte[]> action) {
        blocksByFirstKey.values().forEach(block -> decodeBlock(block).forEach(action));
    }

    public void replaceAll(BiFunction<String, byte[], byte[]> function) {
        for (String firstKey : List.copyOf(blocksByFirstKey.keySet())) {
            NavigableMap<String, byte[]> entries = removeBlock(firstKey);
            entries.replaceAll(function);
            addBlock(entries);
        }
    }

    /** Removes the block to which {@code key} belongs, and returns its entries. */
    private NavigableMap<String, byte[]> removeBlock(String key) {
        if (blocksByFirstKey.isEmpty()) {
            return new TreeMap<>();
        }
        String firstKey = blocksByFirstKey.floorKey(key);
        byte[] block = Objects.requireNonNull(
                blocksByFirstKey.remove(firstKey == null ? blocksByFirstKey.firstKey() : firstKey));
        allocatedBytes -= BLOCK_BYTES + block.length;
        return decodeBlock(block);
    }

    private void addBlock(NavigableMap<String, byte[]> entries) {
        if (entries.isEmpty()) {
            return;
        }
        Codec writer = Codec.createWriter();
        writer.readOrWriteField(entries.size());
        byte[] key = {};
        byte[] value = {};
        for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
            key = writeSuffix(writer, key, entry.getKey().getBytes(StandardCharsets.UTF_8));
            value = writeSuffix(writer, value, entry.getValue());
        }
        storeBlock(entries.firstKey(), writer.drainToArray());
    }

    private void storeBlock(String firstKey, byte[] block) {
        blocksByFirstKey.put(firstKey, block);
        allocatedBytes += BLOCK_BYTES + block.length;
    }

    private static NavigableMap<String, byte[]> decodeBlock(byte[] block) {
        Codec reader = Codec.createReader(ByteBuffer.wrap(block));
        NavigableMap<String, byte[]> entries = new TreeMap<>();
        byte[] key = {};
        byte[] value = {};
        for (int count = reader.readOrWriteField(0); count > 0; count--) {
            key = readSuffix(reader, key);
            value = readSuffix(reader, value);
            entries.put(new String(key, StandardCharsets.UTF_8), value);
        }
        return entries;
    }

    private static byte[] writeSuffix(Codec writer, byte[] previous, byte[] bytes) {
        int mismatchIndex = Arrays.mismatch(previous, bytes);
        int prefixLength = writer.readOrWriteField(mismatchIndex < 0 ? bytes.length : mismatchIndex);
        writer.readOrWriteField(Arrays.copyOfRange(bytes, prefixLength, bytes.length));
        return bytes;
    }

    private static byte[] readSuffix(Codec reader, byte[] previous) {
        int prefixLength = reader.readOrWriteField(0);
        byte[] suffix = reader.readOrWriteField(previous);
        byte[] bytes = Arrays.copyOf(previous, prefixLength + suffix.length);
        System.arraycopy(suffix, 0, bytes, prefixLength, suffix.length);
        return bytes;
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    public void readOrWriteFields(Codec codec) {
        List<byte[]> blocks =
                codec.readOrWriteList(List.copyOf(blocksByFirstKey.values()), new byte[0], codec::readOrWriteField);
        if (codec.isReading()) {
            blocks.forEach(block -> storeBlock(decodeBlock(block).firstKey(), block));
        }
    }
}
