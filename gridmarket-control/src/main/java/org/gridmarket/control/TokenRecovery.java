package org.gridmarket.control;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.RecoveryStart;
import org.gridmarket.protocol.control.Token;

/** A recovery of the control state may have lost any token's revocation, so each token is refused until an operator confirms it. */
public final class TokenRecovery {
    private static final char EPOCH_SEPARATOR = '.';

    private TokenRecovery() {}

    /** Returns a secret that names the forced recovery which issued it, so that a node can tell that it has not heard of it yet. */
    public static String generateSecret(int epoch) {
        return Tokens.generateSecret() + EPOCH_SEPARATOR + epoch;
    }

    /** Returns the epoch in a result of {@link #generateSecret}, or 0 for any other secret. */
    static int parseEpoch(String secret) {
        int index = secret.lastIndexOf(EPOCH_SEPARATOR);
        return index < 0 ? 0 : Objects.requireNonNullElse(Ints.tryParse(secret.substring(index + 1)), 0);
    }

    /** Returns {@code state} with every token unconfirmed, and with the new operator token in place of any of that name. */
    public static ControlState beginRecovery(ControlState state, RecoveryStart recovery) {
        String operatorName = recovery.getOperatorToken().getScope().getName();
        return state.toBuilder()
                .setRecoveryEpoch(recovery.getEpoch())
                .setRecoveryCellCount(recovery.getCellCount())
                .clearTokens()
                .addTokens(recovery.getOperatorToken())
                .addAllTokens(state.getTokensList().stream()
                        .filter(token -> !token.getScope().getName().equals(operatorName))
                        .map(token -> token.toBuilder()
                                .setUnconfirmedEpoch(recovery.getEpoch())
                                .build())
                        .toList())
                .build();
    }

    public static List<Token> listUnconfirmedTokens(ControlView view) {
        return view.getState().getTokensList().stream()
                .filter(token -> token.getUnconfirmedEpoch() != 0)
                .toList();
    }

    public static Map<String, Integer> getUnconfirmedEpochs(ControlView view) {
        return listUnconfirmedTokens(view).stream()
                .collect(Collectors.toMap(token -> token.getScope().getName(), Token::getUnconfirmedEpoch));
    }

    /** Confirms each listed token whose last recovery had the listed epoch. If {@code view} has none, it records no change. */
    public static ControlView confirmTokens(
            ControlView view, Map<String, Integer> epochsByName, OperatorChanges changes) throws InterruptedException {
        return planConfirmation(view, epochsByName).equals(ControlChanges.NONE)
                ? view
                : changes.commitChange(
                        ControlWrite.ofConfirmation(epochsByName), latest -> planConfirmation(latest, epochsByName));
    }

    private static ControlChange planConfirmation(ControlView view, Map<String, Integer> epochsByName) {
        List<Token> confirmed = listUnconfirmedTokens(view).stream()
                .filter(token ->
                        epochsByName.getOrDefault(token.getScope().getName(), 0) == token.getUnconfirmedEpoch())
                .map(token -> token.toBuilder().clearUnconfirmedEpoch().build())
                .toList();
        return confirmed.isEmpty()
                ? ControlChanges.NONE
                : ControlChanges.startChange(view).addAllTokens(confirmed).build();
    }
}
