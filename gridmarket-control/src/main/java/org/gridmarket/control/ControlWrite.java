package org.gridmarket.control;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.gridmarket.core.change.ChangeKind;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.ReplacementDelay;
import org.gridmarket.protocol.control.RevokeTokenRequest;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.control.UnconfirmedItems;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeValue;

/**
 * What an operator's request overwrites in the control state.
 *
 * @param subjects the parameter keys, the token name or the market id
 * @param valueReader returns the values of the subjects, for the record of the change
 */
public record ControlWrite(
        ChangeRecord.Action action,
        ChangeKind kind,
        List<String> subjects,
        Message request,
        Function<ControlView, ChangeValue> valueReader) {
    static ControlWrite of(Parameters overrides) {
        Set<String> keys = new TreeSet<>(overrides.getValuesMap().keySet());
        return new ControlWrite(
                ChangeRecord.Action.SET_PARAMETERS,
                ChangeKind.PARAMETER,
                List.copyOf(keys),
                overrides,
                view -> ChangeValue.newBuilder()
                        .putAllNumbers(Maps.filterKeys(view.getParameters().toMap(), keys::contains))
                        .build());
    }

    static ControlWrite of(TokenScope scope) {
        return ofToken(ChangeRecord.Action.CREATE_TOKEN, scope.getName(), scope);
    }

    static ControlWrite of(RevokeTokenRequest request) {
        return ofToken(ChangeRecord.Action.REVOKE_TOKEN, request.getName(), request);
    }

    private static ControlWrite ofToken(ChangeRecord.Action action, String name, Message request) {
        return new ControlWrite(action, ChangeKind.TOKEN, List.of(name), request, view -> {
            Token token = view.findToken(name);
            return token == null
                    ? ChangeValue.getDefaultInstance()
                    : ChangeValue.newBuilder()
                            .putAllAttributes(Tokens.describeScope(token.getScope()))
                            .build();
        });
    }

    static ControlWrite of(AddFeederRequest request) {
        return new ControlWrite(
                ChangeRecord.Action.ADD_MARKET,
                ChangeKind.MARKET,
                List.of(request.getId()),
                request,
                view -> view.findMarket(request.getId()) == null
                        ? ChangeValue.getDefaultInstance()
                        : ChangeValue.newBuilder()
                                .putAttributes("parentId", request.getParentId())
                                .putAttributes(
                                        "kind",
                                        MarketDefinitions.toNodeKind(request)
                                                .name()
                                                .toLowerCase(Locale.ROOT))
                                .setImportLimitWatts(request.getImportLimitWatts())
                                .setExportLimitWatts(request.getExportLimitWatts())
                                .build());
    }

    public static ControlWrite of(ReplacementDelay delay) {
        return new ControlWrite(
                ChangeRecord.Action.SET_REPLACEMENT_DELAY,
                ChangeKind.REPLACEMENT_DELAY,
                List.of(),
                delay,
                view -> ChangeValue.newBuilder()
                        .putNumbers("seconds", view.getReplacementDelay().toSeconds())
                        .build());
    }

    static ControlWrite ofConfirmation(Map<String, Integer> epochsByTokenName) {
        Set<String> names = new TreeSet<>(epochsByTokenName.keySet());
        return new ControlWrite(
                ChangeRecord.Action.CONFIRM_RECOVERY,
                ChangeKind.RECOVERY,
                List.copyOf(names),
                UnconfirmedItems.newBuilder()
                        .putAllEpochsByTokenName(epochsByTokenName)
                        .build(),
                view -> ChangeValue.newBuilder()
                        .putAttributes(
                                "unconfirmedTokens",
                                String.join(
                                        ", ",
                                        Sets.intersection(
                                                names,
                                                TokenRecovery.getUnconfirmedEpochs(view)
                                                        .keySet())))
                        .build());
    }

    ChangeRecord.Builder startRecord() {
        return ChangeRecord.newBuilder()
                .setAction(action)
                .setMarketId(kind == ChangeKind.MARKET ? subjects.get(0) : "")
                .setSubject(kind == ChangeKind.TOKEN ? subjects.get(0) : "");
    }

    String describeSubjects() {
        return (kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + " " + String.join(", ", subjects)).strip();
    }
}
