package org.gridmarket.core.order;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.state.TextColumn;
import org.jspecify.annotations.Nullable;

/**
 * The devices and homes of a feeder. Both are identified by their row, which is reused once its device is archived or its home has no other.
 * A free row looks like a removed device without an id or ratings.
 */
public final class DeviceTable {
    public static final int NONE = -1;

    /** Leaves room for nearly as many removed devices as a feeder can have enrolled ones. */
    public static final int MAX_ROW_COUNT = 2 * InputBounds.MAX_DEVICES_PER_FEEDER - 2;

    private static final List<DeviceKind> KINDS = List.of(DeviceKind.values());

    /** The kind's ordinal, three flags and the owner's index in {@link #aggregatorIds}, complemented once the device is removed. */
    private static final int STATE = 0;

    private static final int KIND_MASK = 0x1F;
    private static final int REMOVED_BY_OPERATOR = 0x20;

    /** An operator has narrowed the device's power range. Before format version 5, an operator's removal set it too. */
    private static final int RESTRICTED = 0x40;

    private static final int TRANSFERRING = 0x80;
    private static final int OWNER_SHIFT = 8;

    private static final int HOME = 1;

    /** By direction. */
    private static final int RATING_WATTS = 2;

    private static final int COMMAND_SEQUENCE = 4;
    private static final int EVENT_SEQUENCE = 6;
    private static final int LAST_POSITION = 8;
    private static final int ID = 10;
    private static final int INLINE_ID_WORDS = 4;

    /** The minimum power less its kind's default. Format version 1 lacks this column. */
    private static final int MIN_WATTS_OFFSET = ID + INLINE_ID_WORDS + 1;

    private final Table devices = new Table(0, MIN_WATTS_OFFSET + 1);
    private final TextColumn deviceIds = new TextColumn(devices, ID, INLINE_ID_WORDS);
    private final Table homes = new Table(0, 1);
    private final TextColumn homeIds = new TextColumn(homes, 0, 0);

    private final Table ordinals = new Table(0, 1);

    private final BitSet freeRows = new BitSet(0);
    private final BitSet freeHomes = new BitSet(0);

    /** It follows from the rows. */
    private int enrolledCount;

    /** Starts with {@link Device#NO_AGGREGATOR}. */
    private List<String> aggregatorIds = List.of(Device.NO_AGGREGATOR);

    /** Built by the first search after a change. */
    private @Nullable OwnerIndex ownerIndex;

    /** Includes the free rows. */
    public int getRowCount() {
        return devices.getRowCount();
    }

    /** Includes the removed devices that have a row. */
    public int getDeviceCount() {
        return getRowCount() - freeRows.cardinality();
    }

    public int getEnrolledCount() {
        return enrolledCount;
    }

    public IntStream streamRows() {
        return IntStream.range(0, getRowCount()).filter(device -> !freeRows.get(device));
    }

    public BitSet findRemovedRows() {
        return streamRows().filter(this::isRemoved).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    int getHomeRowCount() {
        return homes.getRowCount();
    }

    public IntStream streamHomes() {
        return IntStream.range(0, getHomeRowCount()).filter(home -> !freeHomes.get(home));
    }

    /** Returns the row of {@code homeId}, or {@link #NONE}. It reads all homes. */
    public int findHome(String homeId) {
        return streamHomes().filter(home -> hasHomeId(home, homeId)).findFirst().orElse(NONE);
    }

    public BitSet findEmptyHomes() {
        BitSet emptyHomes = streamHomes().collect(BitSet::new, BitSet::set, BitSet::or);
        streamRows().map(this::getHome).forEach(emptyHomes::clear);
        return emptyHomes;
    }

    public int addHome(String homeId) {
        int home = allocateRow(homes, freeHomes);
        homeIds.set(home, homeId);
        return home;
    }

    public void freeHome(int home) {
        homes.clearRow(home);
        freeHomes.set(home);
    }

    private static int allocateRow(Table table, BitSet freeRows) {
        int row = freeRows.isEmpty() ? table.appendRow() : freeRows.nextSetBit(0);
        freeRows.clear(row);
        table.clearRow(row);
        return row;
    }

    /** Drops the free rows at the end of both tables. */
    public void trimFreeRows() {
        trimFreeRows(devices, freeRows, deviceIds);
        trimFreeRows(homes, freeHomes, homeIds);
        ordinals.resize(getRowCount());
    }

    private static void trimFreeRows(Table table, BitSet freeRows, TextColumn ids) {
        int oldRowCount = table.getRowCount();
        table.resize(freeRows.previousClearBit(oldRowCount - 1) + 1);
        freeRows.clear(table.getRowCount(), oldRowCount);
        if (table.getRowCount() < oldRowCount) {
            ids.trimCapacity();
        }
    }

    public String getHomeId(int home) {
        return homeIds.get(home);
    }

    public boolean hasHomeId(int home, String homeId) {
        return homeIds.matches(home, homeId);
    }

    /** Returns the ids of the homes with a device that is not removed. */
    public Set<String> listActiveHomeIds() {
        return streamRows()
                .filter(device -> !isRemoved(device))
                .mapToObj(device -> getHomeId(getHome(device)))
                .collect(Collectors.toSet());
    }

    public int addDevice(Device attributes, int home, int ordinal) {
        int device = allocateRow(devices, freeRows);
        ordinals.resize(getRowCount());
        ordinals.set(device, 0, ordinal);
        enrolledCount++;
        deviceIds.set(device, attributes.id());
        devices.set(device, HOME, home);
        setEquipment(device, attributes);
        setAggregatorId(device, attributes.aggregatorId());
        setLastPosition(device, DeviceEvent.NO_POSITION);
        return device;
    }

    /** The device must be removed. */
    public void freeDevice(int device) {
        devices.clearRow(device);
        devices.set(device, HOME, NONE);
        devices.set(device, STATE, ~0);
        freeRows.set(device);
        ownerIndex = null;
    }

    /** Returns the number of devices that the feeder had enrolled before this one. */
    public int getOrdinal(int device) {
        return ordinals.get(device, 0);
    }

    /** Sets the kind, the ratings and the minimum power. */
    public void setEquipment(int device, Device attributes) {
        devices.set(device, RATING_WATTS, (int) attributes.maxImportWatts());
        devices.set(device, RATING_WATTS + 1, (int) attributes.maxExportWatts());
        setStateBits(device, KIND_MASK, attributes.kind().ordinal());
        devices.set(
                device,
                MIN_WATTS_OFFSET,
                (int) attributes.minPowerWatts() - attributes.kind().getDefaultMinPowerWatts());
    }

    public Device getAttributes(int device, String feederId) {
        return new Device(
                getId(device),
                getHomeId(getHome(device)),
                feederId,
                getKind(device),
                getRatingWatts(device, Direction.IMPORT),
                getRatingWatts(device, Direction.EXPORT),
                getMinWatts(device),
                getAggregatorId(device));
    }

    public int getMinWatts(int device) {
        return getKind(device).getDefaultMinPowerWatts() + devices.get(device, MIN_WATTS_OFFSET);
    }

    public String getId(int device) {
        return deviceIds.get(device);
    }

    public boolean hasId(int device, String deviceId) {
        return deviceIds.matches(device, deviceId);
    }

    public int getHome(int device) {
        return devices.get(device, HOME);
    }

    public DeviceKind getKind(int device) {
        return KINDS.get(getState(device) & KIND_MASK);
    }

    public String getAggregatorId(int device) {
        int index = getState(device) >>> OWNER_SHIFT;
        return index == 0 ? Device.NO_AGGREGATOR : aggregatorIds.get(index);
    }

    public void setAggregatorId(int device, String aggregatorId) {
        if (!aggregatorIds.contains(aggregatorId)) {
            aggregatorIds = new ArrayList<>(aggregatorIds);
            aggregatorIds.add(aggregatorId);
        }
        setStateBits(device, -1 << OWNER_SHIFT, aggregatorIds.indexOf(aggregatorId) << OWNER_SHIFT);
        ownerIndex = null;
    }

    /** Adds the devices of {@code aggregatorId} whose id starts with {@code idPrefix} to {@code result}, without visiting the others. */
    public void collectDevices(String aggregatorId, String idPrefix, BitSet result) {
        if (aggregatorIds.contains(aggregatorId)) {
            ownerIndex = ownerIndex == null ? new OwnerIndex(this) : ownerIndex;
            ownerIndex.collectDevices(aggregatorId, idPrefix, result);
        }
    }

    /** Counts either the enrolled or the removed devices of {@code aggregatorId}. */
    public long countDevices(String aggregatorId, boolean isRemoved) {
        int index = aggregatorIds.indexOf(aggregatorId);
        return index < 0
                ? 0
                : streamRows()
                        .filter(device -> isRemoved(device) == isRemoved && getState(device) >>> OWNER_SHIFT == index)
                        .count();
    }

    private int getState(int device) {
        return isRemoved(device) ? ~devices.get(device, STATE) : devices.get(device, STATE);
    }

    private void setStateBits(int device, int mask, int bits) {
        int state = (getState(device) & ~mask) | bits;
        devices.set(device, STATE, isRemoved(device) ? ~state : state);
    }

    public int getRatingWatts(int device, Direction direction) {
        return devices.get(device, RATING_WATTS + direction.getIndex());
    }

    public boolean isRemoved(int device) {
        return devices.get(device, STATE) < 0;
    }

    public void setRemoved(int device, boolean removed) {
        enrolledCount += (isRemoved(device) ? 1 : 0) - (removed ? 1 : 0);
        devices.set(device, STATE, removed ? ~getState(device) : getState(device));
    }

    /** Returns whether the device takes no order, because it is removed or waits for its next owner. */
    public boolean isSuspended(int device) {
        return (devices.get(device, STATE) & (Integer.MIN_VALUE | TRANSFERRING)) != 0;
    }

    public void setTransferring(int device, boolean transferring) {
        setStateBits(device, TRANSFERRING, transferring ? TRANSFERRING : 0);
    }

    /** Returns whether an operator has removed the device or lowered a rating since its last enrolment. */
    public boolean isRestricted(int device) {
        return getRestrictions(device) != 0;
    }

    /** Returns the flags behind {@link #isRestricted}. */
    public int getRestrictions(int device) {
        return getState(device) & (RESTRICTED | REMOVED_BY_OPERATOR);
    }

    public void setRestrictions(int device, int restrictions) {
        setStateBits(device, RESTRICTED | REMOVED_BY_OPERATOR, restrictions);
    }

    public void markDerated(int device) {
        setStateBits(device, RESTRICTED, RESTRICTED);
    }

    public void setRemovedByOperator(int device, boolean isRemoved) {
        setStateBits(device, REMOVED_BY_OPERATOR, isRemoved ? REMOVED_BY_OPERATOR : 0);
    }

    public long getNextCommandSequence(int device) {
        return devices.getLong(device, COMMAND_SEQUENCE) + 1;
    }

    public void setSequences(int device, long nextCommandSequence, long lastEventSequence) {
        devices.setLong(device, COMMAND_SEQUENCE, nextCommandSequence - 1);
        devices.setLong(device, EVENT_SEQUENCE, lastEventSequence);
    }

    public void consumeCommandSequence(int device) {
        devices.addLong(device, COMMAND_SEQUENCE, 1);
    }

    public long getLastEventSequence(int device) {
        return devices.getLong(device, EVENT_SEQUENCE);
    }

    public void consumeEventSequence(int device) {
        devices.addLong(device, EVENT_SEQUENCE, 1);
    }

    public long getLastPosition(int device) {
        return devices.getLong(device, LAST_POSITION);
    }

    public void setLastPosition(int device, long position) {
        devices.setLong(device, LAST_POSITION, position);
    }

    public int prefetchRow(int device) {
        return devices.prefetchRow(device);
    }

    public int prefetchAll() {
        return devices.prefetchAll();
    }

    public int prefetchId(int device) {
        return deviceIds.prefetchRow(device);
    }

    public void readOrWriteFields(Codec codec) {
        devices.readOrWriteColumns(codec, codec.hasFieldsOf(2) ? devices.getColumnCount() : MIN_WATTS_OFFSET);
        deviceIds.readOrWriteFields(codec);
        homes.readOrWriteFields(codec);
        homeIds.readOrWriteFields(codec);
        if (codec.hasFieldsOf(4)) {
            aggregatorIds = codec.readOrWriteList(aggregatorIds, "", codec::readOrWriteField);
        }
        if (codec.hasFieldsOf(5)) {
            ordinals.readOrWriteFields(codec);
            codec.readOrWriteBits(freeRows);
            codec.readOrWriteBits(freeHomes);
        } else {
            ordinals.resize(getRowCount());
            streamRows().forEach(device -> ordinals.set(device, 0, device));
        }
        if (codec.isReading()) {
            enrolledCount = getDeviceCount() - findRemovedRows().cardinality();
        }
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, devices, deviceIds);
    }

    public int prefetch() {
        return devices.prefetch();
    }

    public long getAllocatedBytes() {
        return devices.getAllocatedBytes()
                + deviceIds.getAllocatedBytes()
                + ordinals.getAllocatedBytes()
                + homes.getAllocatedBytes()
                + homeIds.getAllocatedBytes();
    }
}
