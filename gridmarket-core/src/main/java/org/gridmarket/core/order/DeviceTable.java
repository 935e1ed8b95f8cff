package org.gridmarket.core.order;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.state.TextColumn;

/** The devices and homes of a feeder. Both are identified by their row, which never changes. */
public final class DeviceTable {
    private static final List<DeviceKind> KINDS = List.of(DeviceKind.values());

    /** The kind's ordinal, complemented once the device is removed. */
    private static final int KIND = 0;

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

    public int getDeviceCount() {
        return devices.getRowCount();
    }

    public int getHomeCount() {
        return homes.getRowCount();
    }

    public int addHome(String homeId) {
        int home = homes.appendRow();
        homeIds.set(home, homeId);
        return home;
    }

    public String getHomeId(int home) {
        return homeIds.get(home);
    }

    public boolean hasHomeId(int home, String homeId) {
        return homeIds.matches(home, homeId);
    }

    /** Returns the ids of the homes with a device that is not removed. */
    public Set<String> listActiveHomeIds() {
        return IntStream.range(0, getDeviceCount())
                .filter(device -> !isRemoved(device))
                .mapToObj(device -> getHomeId(getHome(device)))
                .collect(Collectors.toSet());
    }

    public int addDevice(Device attributes, int home) {
        int device = devices.appendRow();
        deviceIds.set(device, attributes.id());
        devices.set(device, HOME, home);
        devices.set(device, RATING_WATTS, (int) attributes.maxImportWatts());
        devices.set(device, RATING_WATTS + 1, (int) attributes.maxExportWatts());
        devices.set(device, KIND, attributes.kind().ordinal());
        devices.set(
                device,
                MIN_WATTS_OFFSET,
                (int) attributes.minPowerWatts() - attributes.kind().getDefaultMinPowerWatts());
        setLastPosition(device, DeviceEvent.NO_POSITION);
        return device;
    }

    public Device getAttributes(int device, String feederId) {
        return new Device(
                getId(device),
                getHomeId(getHome(device)),
                feederId,
                getKind(device),
                getRatingWatts(device, Direction.IMPORT),
                getRatingWatts(device, Direction.EXPORT),
                getMinWatts(device));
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
        return KINDS.get(isRemoved(device) ? ~devices.get(device, KIND) : devices.get(device, KIND));
    }

    public int getRatingWatts(int device, Direction direction) {
        return devices.get(device, RATING_WATTS + direction.getIndex());
    }

    public boolean isRemoved(int device) {
        return devices.get(device, KIND) < 0;
    }

    public void setRemoved(int device, boolean removed) {
        int ordinal = getKind(device).ordinal();
        devices.set(device, KIND, removed ? ~ordinal : ordinal);
    }

    public long getNextCommandSequence(int device) {
        return devices.getLong(device, COMMAND_SEQUENCE) + 1;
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

    public int prefetchId(int device) {
        return deviceIds.prefetchRow(device);
    }

    public void transfer(Codec codec) {
        devices.transfer(codec, MIN_WATTS_OFFSET);
        deviceIds.transfer(codec);
        homes.transfer(codec);
        homeIds.transfer(codec);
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
                + homes.getAllocatedBytes()
                + homeIds.getAllocatedBytes();
    }
}
