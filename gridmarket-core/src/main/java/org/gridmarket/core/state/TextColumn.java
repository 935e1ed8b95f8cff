package org.gridmarket.core.state;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Columns of a {@link Table} that hold text without NUL characters, as UTF-8 packed four bytes to an int. The first words
 * lie in the row itself, so a short id costs no further cache miss. One more column addresses the rest.
 */
public final class TextColumn {
    private static final int PREFETCH_WORD_COUNT = 5;

    /** No UTF-8 text has this word. */
    private static final int NOT_ASCII = -1;

    private final Table table;
    private final int firstColumn;
    private final int inlineWordCount;
    private final ArrayColumn overflow;

    public TextColumn(Table table, int firstColumn, int inlineWordCount) {
        this.table = table;
        this.firstColumn = firstColumn;
        this.inlineWordCount = inlineWordCount;
        overflow = new ArrayColumn(table, firstColumn + inlineWordCount);
    }

    public String get(int row) {
        byte[] bytes = new byte[getWordCount(row) * Integer.BYTES];
        int length = 0;
        for (int index = 0; index * Integer.BYTES < bytes.length; index++) {
            for (int word = getWord(row, index); word != 0; word >>>= Byte.SIZE) {
                bytes[length++] = (byte) word;
            }
        }
        return new String(bytes, 0, length, StandardCharsets.UTF_8);
    }

    public void set(int row, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        int[] words = new int[Math.max(inlineWordCount, (bytes.length + 3) / Integer.BYTES)];
        for (int index = 0; index < bytes.length; index++) {
            words[index >> 2] |= (bytes[index] & 0xFF) << ((index & 3) * Byte.SIZE);
        }
        for (int index = 0; index < inlineWordCount; index++) {
            table.set(row, firstColumn + index, words[index]);
        }
        if (Math.max(words.length, getWordCount(row)) > inlineWordCount) {
            overflow.set(row, Arrays.copyOfRange(words, inlineWordCount, words.length), words.length - inlineWordCount);
        }
    }

    /** Returns whether {@code row} holds {@code text}. It allocates nothing for ASCII text. */
    public boolean matches(int row, String text) {
        for (int index = 0; index < inlineWordCount; index++) {
            if (packWord(text, index) != table.get(row, firstColumn + index)) {
                return packWord(text, index) == NOT_ASCII && get(row).equals(text);
            }
        }
        int wordCount = getWordCount(row);
        for (int index = inlineWordCount; index < wordCount; index++) {
            if (packWord(text, index) != overflow.getElement(row, index - inlineWordCount)) {
                return packWord(text, index) == NOT_ASCII && get(row).equals(text);
            }
        }
        return text.length() <= wordCount * Integer.BYTES;
    }

    /** Returns the word at {@code index} of the encoding of {@code text}, or {@link #NOT_ASCII}. */
    private static int packWord(String text, int index) {
        int offset = index * Integer.BYTES;
        int first = getCharacter(text, offset);
        int second = getCharacter(text, offset + 1);
        int third = getCharacter(text, offset + 2);
        int fourth = getCharacter(text, offset + 3);
        return (first | second | third | fourth) > Byte.MAX_VALUE
                ? NOT_ASCII
                : first | second << 8 | third << 16 | fourth << 24;
    }

    private static int getCharacter(String text, int index) {
        return index < text.length() ? text.charAt(index) : 0;
    }

    private int getWordCount(int row) {
        return inlineWordCount + (table.get(row, firstColumn + inlineWordCount) == 0 ? 0 : overflow.getLength(row));
    }

    private int getWord(int row, int index) {
        return index < inlineWordCount
                ? table.get(row, firstColumn + index)
                : overflow.getElement(row, index - inlineWordCount);
    }

    public int prefetchRow(int row) {
        return table.get(row, firstColumn + inlineWordCount) == 0 ? 0 : overflow.prefetchRow(row, PREFETCH_WORD_COUNT);
    }

    public void readOrWriteFields(Codec codec) {
        overflow.readOrWriteFields(codec);
    }

    public long getAllocatedBytes() {
        return overflow.getAllocatedBytes();
    }

    public void trimCapacity() {
        overflow.trimCapacity();
    }
}
