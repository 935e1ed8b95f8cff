package org.gridmarket.control;

import io.grpc.Status;
import java.util.List;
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
                    token.setEndMillis(projectExpiry(scope, token.getStartMillis()));
                }
            }
        }
        return stamped.build();
    }

    /** Returns the change that records the expiries of the tokens that an earlier release created, once the market time is known. */
    ControlChange stampStoredExpiries(ControlView view) {
        List<Token> tokens = view.getState().getTokensList().stream()
                .filter(token -> token.getScope().getDeviceIdPrefixesCount() > 0
                        && token.getScope().hasExpiresMillis()
                        && !token.hasEndMillis())
                .flatMap(token -> clock.findMarketMillis().stream()
                        .mapToObj(nowMillis -> token.toBuilder()
                                .setEndMillis(projectExpiry(token.getScope(), nowMillis))
                                .build()))
                .toList();
        return tokens.isEmpty()
                ? ControlChanges.NONE
                : ControlChanges.startChange(view).addAllTokens(tokens).build();
    }

    private long projectExpiry(TokenScope scope, long nowMillis) {
        return nowMillis + (long) ((scope.getExpiresMillis() - System.currentTimeMillis()) * clockSpeed);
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
