package org.gridmarket.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TextColumnTest {
    @Test
    void textMatchesOnlyItselfAcrossWordBoundariesAndEncodings() {
        List<String> texts = List.of(
                "abcde", "", "a", "abc", "abcd", "abce", "abcø", "abcö", "ø", "Ã¸", "電池", "🔌", "x".repeat(128));
        TextColumn column = new TextColumn(new Table(1, 2), 0, 1);
        for (String text : texts) {
            column.set(0, text);

            assertThat(column.get(0)).isEqualTo(text);
            assertThat(texts)
                    .filteredOn(candidate -> column.matches(0, candidate))
                    .containsExactly(text);
        }
    }
}
