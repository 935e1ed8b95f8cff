package org.gridmarket.faultcheck.workload;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.ShardState;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.faultcheck.history.Setting;
import org.gridmarket.faultcheck.history.Setting.Kind;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.GetControlStateRequest;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.control.Token;

/** Reads and records the settings that the operator changes. */
record SettingReader(GridClient client, Recorder recorder) {
    /** The operator changes no slot further ahead. */
    static final int SLOT_COUNT = 20;

    /** Returns whether all changes of the market are effective. */
    boolean readMarket(String marketId) throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime();
        MarketDetail market = client.getQueries().getMarket(marketId).get();
        Observation.SettingsRead read = recordRead(collectValues(market), startNanos);
        if (market.overview().changeStatus().isPending()) {
            return false;
        }
        long latestMillis = client.getQueries().listShards().get().values().stream()
                .mapToLong(ShardState::marketMillis)
                .max()
                .orElseThrow();
        recorder.addObservation(
                new Observation.ChangesEffective(read, market.slots().get(0).startMillis(), latestMillis));
        return true;
    }

    /** As {@link #readMarket}, but needs only the market's own shard. */
    void readMarketValues(String marketId) throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime();
        recordRead(collectValues(client.getQueries().getMarket(marketId).get()), startNanos);
    }

    void readEnrolment(String deviceId) throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime();
        boolean isRemoved = client.getQueries().getDevice(deviceId).get().removed();
        recordRead(
                Map.of(new Setting(Kind.ENROLMENT, deviceId), isRemoved ? Setting.ABSENT : Change.ENROLLED),
                startNanos);
    }

    /** Reads from the control shard's leader, because other calls may answer from a node's cache. */
    void readControlState(String parameterKey, String tokenName) throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime();
        ControlState state = client.callAnyNode(
                        MaintenanceGrpc.getGetControlStateMethod(), GetControlStateRequest.getDefaultInstance())
                .get();
        long tokenValue = state.getTokensList().stream()
                .map(Token::getScope)
                .filter(scope -> scope.getName().equals(tokenName))
                .mapToLong(scope -> Long.parseLong(scope.getDeviceIdPrefixes(0)))
                .findFirst()
                .orElse(Setting.ABSENT);
        recordRead(
                Map.of(
                        new Setting(Kind.PARAMETER, parameterKey),
                        state.getParameters().getValuesOrThrow(parameterKey),
                        new Setting(Kind.TOKEN, tokenName),
                        tokenValue),
                startNanos);
    }

    /**
     * Omits the current slot, of which a change covers only a part. Omits base load while a change is pending, because the
     * market then reserves the earlier forecast too.
     */
    private static Map<Setting, Long> collectValues(MarketDetail market) {
        String marketId = market.overview().node().id();
        Map<Setting, Long> values = new HashMap<>();
        values.put(new Setting(Kind.MARGIN, marketId), market.marginWatts());
        for (MarketDetail.Slot slot : market.slots().subList(1, SLOT_COUNT)) {
            long slotMillis = slot.startMillis();
            values.put(
                    new Setting(Kind.IMPORT_LIMIT, marketId, slotMillis),
                    slot.importFlow().limitWatts());
            values.put(
                    new Setting(Kind.EXPORT_LIMIT, marketId, slotMillis),
                    slot.exportFlow().limitWatts());
            if (market.overview().node().kind() == NodeKind.FEEDER
                    && !market.overview().changeStatus().isPending()) {
                values.put(new Setting(Kind.BASE_LOAD, marketId, slotMillis), slot.baseLoadWatts());
            } else if (marketId.equals(CheckScenario.IDLE_ROOT_ID)) {
                values.put(
                        new Setting(Kind.SUPPLY, marketId, slotMillis),
                        slot.importFlow().allowanceWatts());
            }
        }
        return values;
    }

    private Observation.SettingsRead recordRead(Map<Setting, Long> values, long startNanos) {
        Observation.SettingsRead read = new Observation.SettingsRead(values, startNanos, System.nanoTime());
        recorder.addObservation(read);
        return read;
    }
}
