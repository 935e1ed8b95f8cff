package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditCommandTest {
    @ParameterizedTest
    @CsvSource({"120000000, cost of GBP 1.2", "0, cost of GBP 0", "-6538000, gain of GBP 0.06538"})
    void unfundedPremiumIsACostOrAGain(BigInteger amount, String expected) {
        assertThat(AuditCommand.describeUnfundedPremium(amount))
                .isEqualTo("Unfunded relief premium: a net " + expected + " for the network rent");
    }
}
