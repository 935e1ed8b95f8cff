package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.control.TokenScope;
import org.junit.jupiter.api.Test;

class PendingUpgradeTest {
    private static final Token STORED_TOKEN = createToken("stored");
    private static final ControlView PENDING = new ControlView(ControlState.newBuilder()
            .setFormatVersion(1)
            .setVersion(1)
            .addTokens(STORED_TOKEN.toBuilder().setUnconfirmedEpoch(1))
            .build());

    @Test
    void createsNoTokenWhoseRestrictionsTheEarlierReleaseMayIgnore() {
        ControlChange creation = ControlChanges.createToken(PENDING, createToken("new"));

        assertThatThrownBy(() -> UpgradeGate.checkChange(PENDING, creation))
                .hasMessageContaining(UpgradeGate.PENDING_UPGRADE);
        UpgradeGate.checkChange(PENDING.applyChange(UpgradeGate.completeUpgrade(PENDING)), creation);
    }

    @Test
    void revokesAndConfirmsStoredTokens() {
        assertThatNoException().isThrownBy(() -> {
            UpgradeGate.checkChange(
                    PENDING,
                    ControlChanges.startChange(PENDING)
                            .addRemovedTokenNames("stored")
                            .build());
            UpgradeGate.checkChange(
                    PENDING,
                    ControlChanges.startChange(PENDING).addTokens(STORED_TOKEN).build());
        });
    }

    private static Token createToken(String name) {
        return Tokens.createToken(
                TokenScope.newBuilder()
                        .setName(name)
                        .setRole(TokenScope.Role.OPERATOR)
                        .addPermissions(TokenScope.Permission.BILLING)
                        .build(),
                name);
    }
}
