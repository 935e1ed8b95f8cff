package org.gridmarket.core.state;

import java.util.Arrays;

/**
 * A column of a {@link Table} whose values are int arrays of any length up to {@link #MAX_LENGTH}.
 *
 * <p>The values share one arena, and the table holds their addresses. Allocation bumps a pointer, and a full arena is
 * compacted. Each value follows a header of {@code capacity << 16 | length}; address 0 is the empty value.
 */
public final class ArrayColumn {
    public static final int MAX_LENGTH = 0x7FFF;

    private final Table table;
    private final int column;
    private int[] arena = new int[1];
    private int usedLength = 1;

    public ArrayColumn(Table table, int column) {
        this.table = table;
        this.column = column;
    }

    public int getLength(int row) {
        return arena[table.get(row, column)] & MAX_LENGTH;
    }

    public int getElement(int row, int index) {
        return arena[table.get(row, column) + 1 + index];
    }

    /** Returns the length of the copied value. */
    public int copyTo(int row, int[] destination) {
        int length = getLength(row);
        System.arraycopy(arena, table.get(row, column) + 1, destination, 0, length);
        return length;
    }

    /** Replaces the value of {@code row} with the first {@code length} elements of {@code source}. */
    public void set(int row, int[] source, int length) {
        int address = table.get(row, column);
        int capacity = arena[address] >>> 16;
        if (length > capacity) {
            table.set(row, column, 0);
            address = allocate(length + 1);
            capacity = length;
            table.set(row, column, address);
        }
        arena[address] = (capacity << 16) | length;
        System.arraycopy(source, 0, arena, address + 1, length);
    }

    private int allocate(int length) {
        if (usedLength + length > arena.length) {
            compact();
            int requiredLength = usedLength + length;
            // The arena is replaced only when it is nearly full or mostly empty, so that it rarely becomes garbage.
            if (arena.length < requiredLength + requiredLength / 8 || arena.length > requiredLength * 4) {
                arena = IntArrayPool.resizeArray(arena, requiredLength + requiredLength * 3 / 10);
            }
        }
        usedLength += length;
        return usedLength - length;
    }

    /** Moves the values into the order of their rows, with no gaps. */
    public void compact() {
        int[] source = Arrays.copyOf(arena, usedLength);
        usedLength = 1;
        for (int row = 0; row < table.getRowCount(); row++) {
            int address = table.get(row, column);
            int length = source[address] & MAX_LENGTH;
            table.set(row, column, length == 0 ? 0 : usedLength);
            if (length > 0) {
                arena[usedLength] = (length << 16) | length;
                System.arraycopy(source, address + 1, arena, usedLength + 1, length);
                usedLength += length + 1;
            }
        }
    }

    public int prefetch() {
        return arena.length;
    }

    /** Loads the value's first {@code length} elements, at most 32, without waiting for its real length. */
    public int prefetchRow(int row, int length) {
        int address = table.get(row, column);
        int lastAddress = Math.min(address + length, arena.length - 1);
        return arena[address] + arena[(address + lastAddress) >>> 1] + arena[lastAddress];
    }

    public int prefetchAll() {
        return Table.prefetchRange(arena, usedLength);
    }

    /** Transfers the arena as it is, size included, so that a restored replica compacts at the same points. */
    public void readOrWriteFields(Codec codec) {
        int arenaLength = codec.readOrWriteField(arena.length);
        usedLength = codec.readOrWriteField(usedLength);
        if (codec.isReading()) {
            arena = new int[arenaLength];
        }
        codec.readOrWriteInts(arena, usedLength);
    }

    public long getAllocatedBytes() {
        return (long) Integer.BYTES * arena.length;
    }

    /** Frees the unused capacity. */
    public void trimCapacity() {
        compact();
        arena = Arrays.copyOf(arena, usedLength);
    }
}
