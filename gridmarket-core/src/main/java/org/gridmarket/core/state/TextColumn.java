package org.gridmarket.core.state;

import java.nio.charset.StandardCharsets;

/** A column of a {@link Table} that holds text without NUL characters, as UTF-8 packed four bytes to an int. */
public final class TextColumn {
    private final ArrayColumn words;

    public TextColumn(Table table, int column) {
        words = new ArrayColumn(table, column);
    }

    public String get(int row) {
        byte[] bytes = new byte[words.getLength(row) * Integer.BYTES];
        int length = 0;
        for (; length < bytes.length && getByte(row, length) != 0; length++) {
            bytes[length] = getByte(row, length);
        }
        return new String(bytes, 0, length, StandardCharsets.UTF_8);
    }

    public void set(int row, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        int[] packed = new int[(bytes.length + 3) / Integer.BYTES];
        for (int index = 0; index < bytes.length; index++) {
            packed[index >> 2] |= (bytes[index] & 0xFF) << ((index & 3) * Byte.SIZE);
        }
        words.set(row, packed, packed.length);
    }

    /** Returns whether {@code row} holds {@code text}. It allocates nothing for ASCII text. */
    public boolean matches(int row, String text) {
        int paddedLength = words.getLength(row) * Integer.BYTES;
        if (text.length() > paddedLength) {
            return false;
        }
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) != getByte(row, index)) {
                return text.charAt(index) > Byte.MAX_VALUE && get(row).equals(text);
            }
        }
        return text.length() == paddedLength || getByte(row, text.length()) == 0;
    }

    private byte getByte(int row, int index) {
        return (byte) (words.getElement(row, index >> 2) >> ((index & 3) * Byte.SIZE));
    }

    public int prefetch() {
        return words.prefetch();
    }

    public int prefetchRow(int row) {
        return words.getLength(row);
    }

    public void transfer(Codec codec) {
        words.transfer(codec);
    }
}
