package org.gridmarket.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.gridmarket.gateway.http.Json;
import org.junit.jupiter.api.Test;

class TextRendererTest {
    @Test
    void cellShowsTheObjectsOfAList() {
        byte[] json = """
                {"changes": [{"newValue": {"limits": [{"direction": "import", "limitKw": 0}, {"direction": "export", "limitKw": 5}]}}]}
                """.getBytes(StandardCharsets.UTF_8);

        assertThat(TextRenderer.render(Json.parse(json)))
                .contains("{direction=import limitKw=0}, {direction=export limitKw=5}");
    }
}
