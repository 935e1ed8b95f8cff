package org.gridmarket.scenario.csv;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormulaEscapingTest {
    @ParameterizedTest
    @ValueSource(strings = {"=1+1\u2028", "@a\u2029b", "-1+a(\u2028)\u2028", "+\u2028\u2029"})
    void formulaWithALineSeparatorIsEscaped(String id) {
        assertThat(FormulaEscaping.escape(id)).isEqualTo("'" + id);
        assertThat(FormulaEscaping.unescape("'" + id)).isEqualTo(id);
    }
}
