package org.gridmarket.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.gridmarket.core.InvalidInputException;
import org.junit.jupiter.api.Test;

class CodecTest {
    /** Writes with {@code write}, and returns a reader of the result. */
    static Codec createReaderOf(Consumer<Codec> write) {
        Codec writer = Codec.createWriter();
        write.accept(writer);
        return Codec.createReader(writer.drain());
    }

    @Property(tries = 200, seed = "11")
    void numbersAndBytesSurviveRoundTrip(
            @ForAll long[] longs, @ForAll int number, @ForAll boolean flag, @ForAll byte[] bytes) {
        Codec reader = createReaderOf(writer -> {
            writer.readOrWriteField(longs);
            writer.readOrWriteField(number);
            writer.readOrWriteField(flag);
            writer.readOrWriteField(bytes);
        });

        assertThat(reader.readOrWriteField(new long[0])).isEqualTo(longs);
        assertThat(reader.readOrWriteField(0)).isEqualTo(number);
        assertThat(reader.readOrWriteField(false)).isEqualTo(flag);
        assertThat(reader.readOrWriteField(new byte[0])).isEqualTo(bytes);
    }

    @Test
    void readerReplacesTheContentsOfMapsAndBitSets() {
        Map<Long, String> expectedMap = Map.of(-1L, "", Long.MAX_VALUE, "Tromsø 🔌");
        BitSet expectedBits = BitSet.valueOf(new long[] {5, 0, -1});
        Codec reader = createReaderOf(writer -> {
            writer.readOrWriteMap(new TreeMap<>(expectedMap), "", writer::readOrWriteField);
            writer.readOrWriteBits(expectedBits);
        });
        NavigableMap<Long, String> map = new TreeMap<>(Map.of(7L, "old"));
        BitSet bits = BitSet.valueOf(new long[] {2});

        reader.readOrWriteMap(map, "", reader::readOrWriteField);
        reader.readOrWriteBits(bits);

        assertThat(map).isEqualTo(expectedMap);
        assertThat(bits).isEqualTo(expectedBits);
    }

    @Test
    void drainStartsAnIndependentEncoding() {
        Codec writer = Codec.createWriter();
        writer.readOrWriteField("first");
        writer.drain();
        writer.readOrWriteField("second");

        assertThat(Codec.createReader(writer.drain()).readOrWriteField("")).isEqualTo("second");
    }

    @Test
    void newerFormatVersionIsRefused() {
        int version = Codec.FORMAT_VERSION + 1;
        ByteBuffer zigzagVersion = ByteBuffer.wrap(new byte[] {(byte) (2 * version)});

        assertThatThrownBy(() -> Codec.createReader(zigzagVersion))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("format version " + version);
    }
}
