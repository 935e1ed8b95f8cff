package org.gridmarket.core.settlement;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.migration.LegacyAccounts;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/**
 * A feeder's accounts by slot: its devices' charges and payments, the supplier, and the rent of each market from the
 * root to the feeder. Two more accounts itemize the feeder's own rent, and one for each market the relief in its rent. A slot's row is final when the slot closes, and is then kept packed for the retention period.
 *
 * <p>An account is a long that wraps. Its <i>carry</i> counts the wraps, so the balance is {@code carry * 2^64 + account}.
 */
public final class Ledger {
    private static final int CHARGED = 0;
    private static final int PAID_TO_DEVICES = 1;
    private static final int PAID_TO_SUPPLY = 2;
    private static final int RENT_BY_DEPTH = 3;

    private final Horizon horizon;
    private final List<String> pathIds;
    private final int feederDepth;
    private final int accountCount;
    private final int releaseMarginAccount;
    private final int supplySpreadAccount;
    /** The root's unfunded premium. Those of the other markets follow by depth. */
    private final int premiumAccount;

    private final Table openSlots;

    /** By epoch day, an encoded array that holds each closed slot's start second followed by its accounts. */
    private final NavigableMap<Long, byte[]> closedSlotsByDay = new TreeMap<>();

    /** By start second, the carries of the open and retained slots in which an account has wrapped. */
    private final NavigableMap<Long, long[]> carriesBySlot = new TreeMap<>();

    private final FormerRents formerRents = new FormerRents();
    private long[] totals;
    private long[] totalCarries;

    /** @param pathIds the markets from the root down to the feeder, which {@link #replaceAncestor} modifies */
    public Ledger(Horizon horizon, List<String> pathIds) {
        this.horizon = horizon;
        this.pathIds = pathIds;
        feederDepth = pathIds.size() - 1;
        releaseMarginAccount = RENT_BY_DEPTH + pathIds.size();
        supplySpreadAccount = releaseMarginAccount + 1;
        premiumAccount = supplySpreadAccount + 1;
        accountCount = premiumAccount + pathIds.size();
        openSlots = new Table(horizon.getSlotCount(), accountCount * 2);
        totals = new long[accountCount];
        totalCarries = new long[accountCount];
    }

    /** Posts the further rent of {@code depth} to {@code marketId}. The market that had that depth keeps what it has earned. */
    public void replaceAncestor(int depth, String marketId) {
        String oldId = pathIds.get(depth);
        List<SettlementRow> rows = new ArrayList<>();
        forEachRow(0, InputBounds.MAX_TIME_MILLIS, rows::add);
        rows.removeIf(row -> !row.nodeId().equals(oldId));
        formerRents.replaceParts(depth, oldId, rows);
        pathIds.set(depth, marketId);
    }

    /** Posts {@code amount}, which is positive when the device pays. */
    public void postDevice(int slot, Direction orderDirection, long amount) {
        post(slot, orderDirection == Direction.IMPORT ? CHARGED : PAID_TO_DEVICES, orderDirection.getSign() * amount);
    }

    public void postSupply(int slot, long amount) {
        post(slot, PAID_TO_SUPPLY, amount);
    }

    /** Returns the supplier's account of an open slot without its carry. */
    public long getPaidToSupply(int slot) {
        return openSlots.getLong(slot, PAID_TO_SUPPLY * 2);
    }

    public void postRent(int slot, int depth, long amount) {
        post(slot, RENT_BY_DEPTH + depth, amount);
    }

    /** Posts rent from relief. A sale is negative, and stays in the unfunded premium until an order pays for it. */
    public void postPremium(int slot, int depth, long amount) {
        postRent(slot, depth, amount);
        post(slot, premiumAccount + depth, -amount);
    }

    public void postReleaseMargin(int slot, long amount) {
        postRent(slot, feederDepth, amount);
        post(slot, releaseMarginAccount, amount);
    }

    private void post(int slot, int account, long amount) {
        if (amount == 0) {
            return;
        }
        long balance = openSlots.getLong(slot, account * 2);
        openSlots.setLong(slot, account * 2, balance + amount);
        if (IntegerMath.sumOverflows(balance, amount)) {
            carriesBySlot.computeIfAbsent(horizon.getStartSecond(slot), second -> new long[accountCount])[account] +=
                    Long.signum(amount);
        }
        if (IntegerMath.sumOverflows(totals[account], amount)) {
            totalCarries[account] += Long.signum(amount);
        }
        totals[account] += amount;
    }

    /** Returns what has been posted to {@code slot} since {@link #copyAccounts} returned {@code oldAccounts}. */
    public Posting createPosting(int slot, long[] oldAccounts, int importWh, boolean relief) {
        long[] changes = copyAccounts(slot);
        Arrays.setAll(changes, account -> changes[account] - oldAccounts[account]);
        return new Posting(
                pathIds.get(feederDepth),
                horizon.getStartMillis(slot),
                importWh,
                changes[CHARGED] - changes[PAID_TO_DEVICES],
                changes[PAID_TO_SUPPLY],
                Arrays.stream(changes, RENT_BY_DEPTH, releaseMarginAccount)
                        .boxed()
                        .toList(),
                changes[supplySpreadAccount],
                relief,
                Arrays.stream(changes, premiumAccount, accountCount).boxed().toList());
    }

    /** Returns the slot's accounts without their carries. The difference across one trade is exact. */
    public long[] copyAccounts(int slot) {
        long[] accounts = new long[accountCount];
        Arrays.setAll(accounts, account -> openSlots.getLong(slot, account * 2));
        return accounts;
    }

    /** Returns the open slot's rent of all markets, without the release margin and the supply spread. */
    public long sumNetworkRent(int slot) {
        long[] accounts = copyAccounts(slot);
        return Arrays.stream(accounts, RENT_BY_DEPTH, releaseMarginAccount).sum()
                - accounts[releaseMarginAccount]
                - accounts[supplySpreadAccount];
    }

    /** Writes the totals of all slots so far to the summary, with the rent of all markets together. */
    public void report(Link link) {
        for (int account = 0; account < RENT_BY_DEPTH; account++) {
            reportSum(link, account, account, account + 1);
        }
        reportSum(link, RENT_BY_DEPTH, RENT_BY_DEPTH, releaseMarginAccount);
        reportSum(link, RENT_BY_DEPTH + 1, releaseMarginAccount, releaseMarginAccount + 1);
        reportSum(link, RENT_BY_DEPTH + 2, supplySpreadAccount, premiumAccount);
        reportSum(link, RENT_BY_DEPTH + 3, premiumAccount, accountCount);
    }

    /** Returns the header field of the component of {@link Money} at {@code index}. */
    private static int toHeaderField(int index) {
        return index <= RENT_BY_DEPTH
                ? Summary.Header.MONEY + 2 * index
                : Summary.Header.RENT_PARTS + 2 * (index - RENT_BY_DEPTH - 1);
    }

    private void reportSum(Link link, int index, int firstAccount, int endAccount) {
        long high = 0;
        long low = 0;
        for (int account = firstAccount; account < endAccount; account++) {
            high += (totalCarries[account] << Integer.SIZE) + (totals[account] >> Integer.SIZE);
            low += Integer.toUnsignedLong((int) totals[account]);
        }
        link.setOutgoingHeader(toHeaderField(index), high);
        link.setOutgoingHeader(toHeaderField(index) + 1, low);
    }

    /** Returns the totals in the summary that a feeder or any ancestor sends on {@code link}. */
    public static Money readReportedTotals(Link link) {
        return toMoney(
                index -> BigInteger.valueOf(link.getOutgoingHeader(toHeaderField(index)))
                        .shiftLeft(Integer.SIZE)
                        .add(BigInteger.valueOf(link.getOutgoingHeader(toHeaderField(index) + 1))),
                RENT_BY_DEPTH,
                RENT_BY_DEPTH + 3);
    }

    /** The release margin and the supply spread follow {@code rentAccount}. */
    private static Money toMoney(IntFunction<BigInteger> balances, int rentAccount, int unfundedAccount) {
        return new Money(
                balances.apply(CHARGED),
                balances.apply(PAID_TO_DEVICES),
                balances.apply(PAID_TO_SUPPLY),
                balances.apply(rentAccount),
                balances.apply(rentAccount + 1),
                balances.apply(rentAccount + 2),
                balances.apply(unfundedAccount));
    }

    /** Closes slot 0 and passes its final rows to {@code onSettled}. */
    public void closeSlot(Consumer<SettlementRow> onSettled) {
        long[] accounts = copyAccounts(0);
        long day = horizon.getStartSecond(0) / Horizon.SECONDS_PER_DAY;
        if (hasPostings(0)) {
            emitRows(horizon.getStartMillis(0), accounts, carriesBySlot, pathIds, formerRents, onSettled);
            byte[] packed = closedSlotsByDay.get(day);
            LongArrayList values = packed == null ? new LongArrayList() : LongArrayList.wrap(unpack(packed));
            values.add(horizon.getStartSecond(0));
            values.addElements(values.size(), accounts);
            closedSlotsByDay.put(day, pack(values));
        }
        long firstDay = day - horizon.getRules().get(Parameter.SETTLEMENT_RETENTION_DAYS);
        closedSlotsByDay.headMap(firstDay).clear();
        carriesBySlot.headMap(firstDay * Horizon.SECONDS_PER_DAY).clear();
        formerRents.discardBefore(firstDay * Horizon.SECONDS_PER_DAY);
        openSlots.shiftRows(1);
    }

    private static byte[] pack(LongArrayList values) {
        Codec writer = Codec.createWriter();
        writer.readOrWriteField(values.toLongArray());
        return writer.drainToArray();
    }

    private static long[] unpack(byte[] packed) {
        return Codec.createReader(ByteBuffer.wrap(packed)).readOrWriteField(new long[0]);
    }

    /** Passes the rows of the retained and open slots that start in {@code [fromMillis, toMillis)} to {@code consumer}. */
    public void forEachRow(long fromMillis, long toMillis, Consumer<SettlementRow> consumer) {
        SlotCursor cursor = copySlots(fromMillis, toMillis);
        while (cursor.hasSlot()) {
            cursor.readSlot(consumer);
        }
    }

    /** Copies the retained and open slots that start in {@code [fromMillis, toMillis)} and have postings. */
    public SlotCursor copySlots(long fromMillis, long toMillis) {
        LongPredicate isSelected = startMillis -> startMillis >= fromMillis && startMillis < toMillis;
        long dayMillis = Horizon.SECONDS_PER_DAY * 1000L;
        LongArrayList copy = new LongArrayList();
        for (byte[] packed : closedSlotsByDay
                .subMap(fromMillis / dayMillis, Math.max(fromMillis, toMillis) / dayMillis + 1)
                .values()) {
            long[] values = fromMillis < horizon.getStartMillis(0) ? unpack(packed) : new long[0];
            for (int index = 0; index < values.length; index += accountCount + 1) {
                if (isSelected.test(values[index] * 1000)) {
                    copy.addElements(copy.size(), values, index, accountCount + 1);
                }
            }
        }
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            if (isSelected.test(horizon.getStartMillis(slot)) && hasPostings(slot)) {
                copy.add(horizon.getStartSecond(slot));
                for (int account = 0; account < accountCount; account++) {
                    copy.add(openSlots.getLong(slot, account * 2));
                }
            }
        }
        return new SlotCursor(copy.toLongArray());
    }

    public boolean hasOpenPostings() {
        return IntStream.range(0, horizon.getSlotCount()).anyMatch(this::hasPostings);
    }

    /** Takes the closed slots and the totals of {@code source}, which has the same path and no open postings. */
    public void copyClosedSlots(Ledger source) {
        closedSlotsByDay.putAll(source.closedSlotsByDay);
        carriesBySlot.putAll(source.carriesBySlot);
        Codec.copyState(source.formerRents::readOrWriteFields, formerRents::readOrWriteFields);
        totals = source.totals;
        totalCarries = source.totalCarries;
    }

    private boolean hasPostings(int slot) {
        for (int column = 0; column < accountCount * 2; column++) {
            if (openSlots.get(slot, column) != 0) {
                return true;
            }
        }
        return (!carriesBySlot.isEmpty() && carriesBySlot.containsKey(horizon.getStartSecond(slot)))
                || !formerRents.listParts(horizon.getStartSecond(slot)).isEmpty();
    }

    /** Reads copied slots in the order of time. It uses none of the ledger's mutable state. */
    public final class SlotCursor {
        /** Each slot's start second, followed by its accounts. */
        private final long[] values;

        private final Map<Long, long[]> copiedCarriesBySlot = new TreeMap<>();
        private final List<String> copiedPathIds = List.copyOf(pathIds);
        private final FormerRents copiedFormerRents = formerRents.copy();
        private int index;

        private SlotCursor(long[] values) {
            this.values = values;
            carriesBySlot.forEach((second, carries) -> copiedCarriesBySlot.put(second, carries.clone()));
        }

        int countSlots() {
            return values.length / (accountCount + 1);
        }

        boolean hasSlot() {
            return index < values.length;
        }

        long getStartMillis() {
            return values[index] * 1000;
        }

        void readSlot(Consumer<SettlementRow> consumer) {
            long[] accounts = Arrays.copyOfRange(values, index + 1, index + 1 + accountCount);
            emitRows(getStartMillis(), accounts, copiedCarriesBySlot, copiedPathIds, copiedFormerRents, consumer);
            index += accountCount + 1;
        }
    }

    private void emitRows(
            long startMillis,
            long[] accounts,
            Map<Long, long[]> carriesBySecond,
            List<String> marketIds,
            FormerRents rents,
            Consumer<SettlementRow> consumer) {
        long[] carries = carriesBySecond.getOrDefault(startMillis / 1000, new long[accountCount]);
        IntFunction<BigInteger> balances = account ->
                BigInteger.valueOf(carries[account]).shiftLeft(Long.SIZE).add(BigInteger.valueOf(accounts[account]));
        for (int depth = 0; depth <= feederDepth; depth++) {
            int rentAccount = RENT_BY_DEPTH + depth;
            int unfundedAccount = premiumAccount + depth;
            Money money = toMoney(
                    depth == feederDepth
                            ? balances
                            : account -> account == rentAccount || account == unfundedAccount
                                    ? balances.apply(account)
                                    : BigInteger.ZERO,
                    rentAccount,
                    unfundedAccount);
            for (FormerRents.Part part : rents.listParts(startMillis / 1000)) {
                if (part.depth() == depth) {
                    consumer.accept(new SettlementRow(
                            startMillis, part.marketId(), toRent(part.rent(), part.unfundedPremium())));
                    money = money.plus(
                            toRent(part.rent().negate(), part.unfundedPremium().negate()));
                }
            }
            if (!money.equals(Money.ZERO)) {
                consumer.accept(new SettlementRow(startMillis, marketIds.get(depth), money));
            }
        }
    }

    private static Money toRent(BigInteger rent, BigInteger unfundedPremium) {
        BigInteger zero = BigInteger.ZERO;
        return new Money(zero, zero, zero, rent, zero, zero, unfundedPremium);
    }

    public int prefetchSlot(int slot) {
        return openSlots.get(slot, 0) + openSlots.get(slot, releaseMarginAccount * 2);
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, openSlots, totals);
    }

    public void readOrWriteFields(Codec codec) {
        LegacyAccounts accounts = new LegacyAccounts(codec, accountCount, pathIds.size());
        openSlots.readOrWriteColumns(codec, accounts.getStoredCount() * 2);
        codec.readOrWriteMap(closedSlotsByDay, new byte[0], codec::readOrWriteField);
        codec.readOrWriteMap(carriesBySlot, new long[0], codec::readOrWriteField);
        accounts.widenSlots(carriesBySlot, closedSlotsByDay, Ledger::unpack, Ledger::pack);
        totals = accounts.widenAmounts(codec.readOrWriteField(totals));
        totalCarries = accounts.widenAmounts(codec.readOrWriteField(totalCarries));
        if (codec.hasFieldsOf(4)) {
            formerRents.readOrWriteFields(codec);
        }
    }

    public long computeClosedSlotBytes() {
        return closedSlotsByDay.values().stream()
                .mapToLong(bytes -> bytes.length)
                .sum();
    }
}
