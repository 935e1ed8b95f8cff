package org.gridmarket.control;

import io.grpc.Status;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.shard.clock.MarketClock;

/** Records in market time when each token with prefixes is valid, which decides the invoice of its devices' events. */
record PrefixTokenTimes(MarketClock clock, double clockSpeed) {
    ControlChange stampCreation(ControlChange change) {
        ControlChange.Builder stamped = change.toBuilder();
        for (Token.Builder token : stamped.getTokensBuilderList()) {
            TokenScope scope = token.getScope();
            if (scope.getDeviceIdPrefixesCount() > 0) {
                token.setStartMillis(clock.findMarketMillis()
                        .orElseThrow(() -> Status.UNAVAILABLE
                                .withDescription("the node does not know the market time yet")
                                .asRuntimeException()));
                if (scope.hasExpiresMillis()) {
                    long remainingMillis = scope.getExpiresMillis() - System.currentTimeMillis();
                    token.setEndMillis(token.getStartMillis() + (long) (remainingMillis * clockSpeed));
                }
            }
        }
        return stamped.build();
    }

    /** A revocation never waits for the clock. Without one, the token keeps its share of the invoices. */
    ControlChange stampRevocation(ControlChange change, Token token) {
        if (token.getScope().getDeviceIdPrefixesCount() == 0) {
            return change;
        }
        Token.Builder revoked = token.toBuilder().clearSecretSha256();
        clock.findMarketMillis()
                .ifPresent(nowMillis -> revoked.setEndMillis(
                        token.hasEndMillis() ? Math.min(nowMillis, token.getEndMillis()) : nowMillis));
        return change.toBuilder().addRevokedPrefixTokens(revoked).build();
    }
}
