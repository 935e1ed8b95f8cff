package org.gridmarket.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class JsonLocaleTest {
    /** No other test has encoded it, so the mapper has no cached names. */
    enum Status {
        FILLED
    }

    @Test
    void enumsIgnoreTheDefaultLocale() {
        Locale previous = Locale.getDefault();
        Locale.setDefault(Locale.forLanguageTag("tr-TR"));
        try {
            assertThat(Json.encode(Map.of(Status.FILLED, Status.FILLED))).isEqualTo("{\"filled\":\"filled\"}");
        } finally {
            Locale.setDefault(previous);
        }
    }
}
