package org.gridmarket.core.settlement;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.state.Codec;

/** The parts of a {@link Ledger}'s rent accounts that belong to markets which were the feeder's ancestors before a switch. */
final class FormerRents {
    /** The rent that {@code marketId} earned in one slot, in the accounts of {@code depth}. */
    record Part(int depth, String marketId, BigInteger rent, BigInteger unfundedPremium) {}

    private static final Part BLANK = new Part(0, "", BigInteger.ZERO, BigInteger.ZERO);

    /** The lists are replaced, never modified, so that copies can share them. */
    private final NavigableMap<Long, List<Part>> partsByStartSecond = new TreeMap<>();

    FormerRents copy() {
        FormerRents copy = new FormerRents();
        copy.partsByStartSecond.putAll(partsByStartSecond);
        return copy;
    }

    List<Part> listParts(long startSecond) {
        return partsByStartSecond.isEmpty() ? List.of() : partsByStartSecond.getOrDefault(startSecond, List.of());
    }

    /** Replaces the parts of {@code marketId} by {@code rows}, which are all that the ledger has for it. */
    void replaceParts(int depth, String marketId, List<SettlementRow> rows) {
        partsByStartSecond.replaceAll((second, parts) ->
                parts.stream().filter(part -> !part.marketId.equals(marketId)).toList());
        for (SettlementRow row : rows) {
            List<Part> parts = new ArrayList<>(listParts(row.slotStartMillis() / 1000));
            parts.add(new Part(depth, marketId, row.money().rent(), row.money().unfundedPremium()));
            partsByStartSecond.put(row.slotStartMillis() / 1000, parts);
        }
    }

    void discardBefore(long second) {
        partsByStartSecond.headMap(second).clear();
    }

    void readOrWriteFields(Codec codec) {
        codec.readOrWriteMap(
                partsByStartSecond,
                List.of(),
                parts -> codec.readOrWriteList(
                        parts,
                        BLANK,
                        part -> new Part(
                                codec.readOrWriteField(part.depth),
                                codec.readOrWriteField(part.marketId),
                                new BigInteger(codec.readOrWriteField(part.rent.toByteArray())),
                                new BigInteger(codec.readOrWriteField(part.unfundedPremium.toByteArray())))));
    }
}
