package org.gridmarket.core.config;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.gridmarket.core.state.Codec;

/** The parameters that are in force on a shard. All of its markets share this holder. */
public final class Rules {
    private MarketParameters parameters = MarketParameters.DEFAULTS;
    private boolean chargesCurveRent = get(Parameter.MAX_CURVE_RENT) != 0;
    private boolean diskFull;
    private MemoryPressure memoryPressure = MemoryPressure.NONE;
    private BiPredicate<String, String> memoryFullDevices = (deviceId, aggregatorId) -> false;

    public int get(Parameter parameter) {
        return parameters.get(parameter);
    }

    public MarketParameters getParameters() {
        return parameters;
    }

    public void setParameters(MarketParameters parameters) {
        this.parameters = parameters;
        chargesCurveRent = get(Parameter.MAX_CURVE_RENT) != 0;
    }

    public boolean chargesCurveRent() {
        return chargesCurveRent;
    }

    public boolean isDiskFull() {
        return diskFull;
    }

    public void setDiskFull(boolean diskFull) {
        this.diskFull = diskFull;
    }

    /** Transfers the values by key, so that a release can add or reorder parameters. */
    public void readOrWriteFields(Codec codec) {
        Map<String, Long> values = new LinkedHashMap<>();
        codec.readOrWriteList(
                        List.copyOf(parameters.toMap().entrySet()),
                        Map.entry("", 0L),
                        entry -> Map.entry(codec.readOrWriteField(entry.getKey()), codec.readOrWriteField((long)
                                entry.getValue())))
                .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
        setParameters(MarketParameters.fromStoredValues(values));
    }

    public MemoryPressure getMemoryPressure() {
        return memoryPressure;
    }

    /** Returns the aggregator ids whose devices are treated as under {@link MemoryPressure#CRITICAL}. */
    public boolean isMemoryFull(String deviceId, String aggregatorId) {
        return memoryFullDevices.test(deviceId, aggregatorId);
    }

    public void setMemoryFullDevices(BiPredicate<String, String> filter) {
        memoryFullDevices = filter;
    }

    public void setMemoryPressure(MemoryPressure memoryPressure) {
        this.memoryPressure = memoryPressure;
    }
}
