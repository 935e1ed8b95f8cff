package org.gridmarket.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PackedMapTest {
    @Test
    void behavesLikeASortedMap() {
        Random random = new Random(1);
        Map<String, byte[]> expected = new TreeMap<>();
        PackedMap map = new PackedMap();
        for (int step = 0; step < 20_000; step++) {
            String key = (random.nextBoolean() ? "t\u0177-" : "") + random.nextInt(1000);
            assertThat(map.find(key)).isEqualTo(expected.get(key));
            if (random.nextInt(20_000) < step) {
                assertThat(map.remove(key)).isEqualTo(expected.remove(key));
            } else {
                expected.put(key, "ab".repeat(random.nextInt(4)).getBytes(StandardCharsets.UTF_8));
                map.put(key, expected.get(key));
            }
            if (step % 1000 == 0) {
                Codec writer = Codec.createWriter();
                map.readOrWriteFields(writer);
                map = new PackedMap();
                map.readOrWriteFields(Codec.createReader(writer.drain()));
            }
        }

        Map<String, byte[]> entries = new LinkedHashMap<>();
        map.forEach(entries::put);
        assertThat(entries.keySet()).containsExactlyElementsOf(expected.keySet());
        expected.keySet().forEach(map::remove);
        assertThat(map.getAllocatedBytes()).isZero();
    }
}
