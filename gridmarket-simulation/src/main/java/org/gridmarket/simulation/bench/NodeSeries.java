package org.gridmarket.simulation.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Sums by node and instant. There can be millions, so the JSON form is compressed. It is not thread-safe. */
final class NodeSeries {
    /** Receives one sum. */
    @FunctionalInterface
    interface Visitor {
        void accept(String nodeId, long instantMillis, long value);
    }

    private final Map<String, Long2LongOpenHashMap> valuesByNodeId = new HashMap<>();

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static NodeSeries decode(byte[] bytes) throws IOException {
        NodeSeries series = new NodeSeries();
        try (InputStream stream = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
            CodedInputStream input = CodedInputStream.newInstance(stream);
            while (!input.isAtEnd()) {
                String nodeId = input.readString();
                long instantMillis = 0;
                for (int count = input.readUInt32(); count > 0; count--) {
                    instantMillis += input.readUInt64();
                    series.add(nodeId, instantMillis, input.readSInt64());
                }
            }
        }
        return series;
    }

    void add(String nodeId, long instantMillis, long value) {
        getValues(nodeId).addTo(instantMillis, value);
    }

    /** Returns the node's modifiable sums by instant. */
    Long2LongOpenHashMap getValues(String nodeId) {
        return valuesByNodeId.computeIfAbsent(nodeId, id -> new Long2LongOpenHashMap());
    }

    Set<String> getNodeIds() {
        return valuesByNodeId.keySet();
    }

    /** Returns the instants at which the node's sum is not 0, in time order. */
    long[] listInstants(String nodeId) {
        Long2LongOpenHashMap values = getValues(nodeId);
        return values.keySet()
                .longStream()
                .filter(instant -> values.get(instant) != 0)
                .sorted()
                .toArray();
    }

    void forEach(Visitor visitor) {
        valuesByNodeId.forEach((nodeId, values) -> values.long2LongEntrySet()
                .fastForEach(entry -> visitor.accept(nodeId, entry.getLongKey(), entry.getLongValue())));
    }

    @JsonValue
    byte[] encode() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream stream = new DeflaterOutputStream(bytes)) {
            CodedOutputStream output = CodedOutputStream.newInstance(stream);
            for (String nodeId : getNodeIds()) {
                long[] instants = listInstants(nodeId);
                output.writeStringNoTag(nodeId);
                output.writeUInt32NoTag(instants.length);
                for (int index = 0; index < instants.length; index++) {
                    output.writeUInt64NoTag(instants[index] - (index == 0 ? 0 : instants[index - 1]));
                    output.writeSInt64NoTag(getValues(nodeId).get(instants[index]));
                }
            }
            output.flush();
        }
        return bytes.toByteArray();
    }
}
