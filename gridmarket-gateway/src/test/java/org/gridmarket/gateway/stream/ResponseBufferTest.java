package org.gridmarket.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.v1.GatewayResponse;
import org.junit.jupiter.api.Test;

class ResponseBufferTest {
    @Test
    void splitsQuotesOverResponsesThatADefaultClientAccepts() {
        List<String> marketIds = IntStream.range(0, 40_000)
                .mapToObj(index -> "f".repeat(120) + index)
                .toList();
        ResponseBuffer buffer = new ResponseBuffer();
        marketIds.forEach(id -> buffer.addQuote(new Quote(id, 1, 0, 0, List.of())));

        List<String> receivedIds = new ArrayList<>();
        while (!buffer.isEmpty()) {
            GatewayResponse response = buffer.finish(builder -> {});
            assertThat(response.getSerializedSize()).isLessThan(2 << 20);
            response.getQuotesList().forEach(quote -> receivedIds.add(quote.getMarketId()));
        }

        assertThat(receivedIds).isEqualTo(marketIds);
    }
}
