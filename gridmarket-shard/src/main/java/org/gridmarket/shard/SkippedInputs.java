package org.gridmarket.shard;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.v1.log.SkippedInput;
import org.gridmarket.protocol.v1.log.SkippedInputList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The inputs of a log that made the engine throw, and that every later pass over the log omits. The engine is
 * deterministic, so each replica finds the same ones by itself. They are stored so that replay still omits them after
 * the defect is fixed. It is not thread-safe.
 */
public final class SkippedInputs {
    private static final Logger LOGGER = LoggerFactory.getLogger(SkippedInputs.class);

    private final Map<Long, BitSet> stepsByIndex = new TreeMap<>();

    /**
     * Loads the files of one or more replicas, any of which may be missing or damaged. Of several replicas, two must list an input,
     * because one that skipped it alone has diverged.
     */
    public static SkippedInputs load(List<Path> files) throws IOException {
        SkippedInputs inputs = new SkippedInputs();
        Map<SkippedInput, Integer> voteCounts = new HashMap<>();
        for (Path file : files.stream().filter(Files::exists).toList()) {
            for (SkippedInput input : readInputs(file)) {
                if (voteCounts.merge(input, 1, Integer::sum) >= Math.min(2, files.size())) {
                    inputs.add(input);
                }
            }
        }
        return inputs;
    }

    /** A damaged file has no inputs, because the engine finds them again. */
    private static List<SkippedInput> readInputs(Path file) throws IOException {
        try {
            SkippedInputList list = SkippedInputList.parseFrom(Files.readAllBytes(file));
            if (list.hasChecksum() ? list.getChecksum() == computeChecksum(list) : list.getFormatVersion() == 1) {
                FormatVersions.check(file.toString(), list.getFormatVersion(), FormatVersions.SKIPPED_INPUTS);
                return list.getInputsList();
            }
            LOGGER.warn("Ignoring {}, which has no valid checksum", file);
        } catch (InvalidProtocolBufferException exception) {
            LOGGER.warn("Ignoring {}, which is damaged: {}", file, exception.getMessage());
        }
        return List.of();
    }

    private static int computeChecksum(SkippedInputList list) {
        return Hashing.crc32c()
                .hashBytes(list.toBuilder().clearChecksum().build().toByteArray())
                .asInt();
    }

    void add(SkippedInput input) {
        stepsByIndex.computeIfAbsent(input.getIndex(), index -> new BitSet()).set(input.getStep());
    }

    BitSet getSteps(long index) {
        return stepsByIndex.getOrDefault(index, new BitSet(0));
    }

    /** Returns the indexes of the entries after {@code index} that have a skipped input. */
    public List<Long> listIndexesAfter(long index) {
        return stepsByIndex.keySet().stream().filter(other -> other > index).toList();
    }

    public int getCount() {
        return stepsByIndex.values().stream().mapToInt(BitSet::cardinality).sum();
    }

    SkippedInputList toList() {
        SkippedInputList.Builder list = SkippedInputList.newBuilder().setFormatVersion(FormatVersions.SKIPPED_INPUTS);
        stepsByIndex.forEach((index, steps) -> steps.stream()
                .forEach(step -> list.addInputsBuilder().setIndex(index).setStep(step)));
        return list.build();
    }

    void save(Path file) throws IOException {
        SkippedInputList list = toList();
        // The checksum comes first, so that no damaged length can hide it.
        SkippedInputList prefix =
                SkippedInputList.newBuilder().setChecksum(computeChecksum(list)).build();
        DurableFiles.writeAtomically(file, Bytes.concat(prefix.toByteArray(), list.toByteArray()));
    }
}
