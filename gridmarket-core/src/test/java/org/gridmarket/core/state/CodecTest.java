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
            writer.transfer(longs);
            writer.transfer(number);
            writer.transfer(flag);
            writer.transfer(bytes);
        });

        assertThat(reader.transfer(new long[0])).isEqualTo(longs);
        assertThat(reader.transfer(0)).isEqualTo(number);
        assertThat(reader.transfer(false)).isEqualTo(flag);
        assertThat(reader.transfer(new byte[0])).isEqualTo(bytes);
    }

    @Test
    void readerReplacesTheContentsOfMapsAndBitSets() {
        Map<Long, String> expectedMap = Map.of(-1L, "", Long.MAX_VALUE, "Tromsø 🔌");
        BitSet expectedBits = BitSet.valueOf(new long[] {5, 0, -1});
        Codec reader = createReaderOf(writer -> {
            writer.transferMap(new TreeMap<>(expectedMap), "", writer::transfer);
            writer.transferBits(expectedBits);
        });
        NavigableMap<Long, String> map = new TreeMap<>(Map.of(7L, "old"));
        BitSet bits = BitSet.valueOf(new long[] {2});

        reader.transferMap(map, "", reader::transfer);
        reader.transferBits(bits);

        assertThat(map).isEqualTo(expectedMap);
        assertThat(bits).isEqualTo(expectedBits);
    }

    @Test
    void drainStartsAnIndependentEncoding() {
        Codec writer = Codec.createWriter();
        writer.transfer("first");
        writer.drain();
        writer.transfer("second");

        assertThat(Codec.createReader(writer.drain()).transfer("")).isEqualTo("second");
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
