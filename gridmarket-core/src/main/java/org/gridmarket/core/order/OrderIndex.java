package org.gridmarket.core.order;

import java.util.Collections;
import java.util.List;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;

/** Finds a device's live orders and a home's devices, and holds each home's totals, so that no command reads all of a home's orders. */
public final class OrderIndex {
    /** By direction. */
    private static final int FIRST_ORDER = 0;

    private static final int NEXT_DEVICE = 2;

    private final Table devices = new Table(0, NEXT_DEVICE + 1);
    private final Table homes = new Table(0, HomeRow.COLUMN_COUNT);

    /** Returns the table that {@link HomeRow} describes. */
    public Table getHomes() {
        return homes;
    }

    /** Starts a new or reused row of {@code home}, with empty accounts. */
    public void addHome(int home) {
        homes.resize(Math.max(homes.getRowCount(), home + 1));
        homes.clearRow(home);
        homes.set(home, HomeRow.FIRST_DEVICE, OrderTable.NONE);
    }

    public void addDevice(int device, int home) {
        devices.resize(Math.max(devices.getRowCount(), device + 1));
        setFirstOrder(device, Direction.IMPORT, OrderTable.NONE);
        setFirstOrder(device, Direction.EXPORT, OrderTable.NONE);
        linkDevice(device, home);
    }

    /** Rebuilds each home's list without the removed devices that have no order, so that no command reads them. */
    public void relinkDevices(DeviceTable table) {
        devices.resize(table.getRowCount());
        homes.resize(table.getHomeRowCount());
        for (int home = 0; home < homes.getRowCount(); home++) {
            homes.set(home, HomeRow.FIRST_DEVICE, OrderTable.NONE);
            homes.set(home, HomeRow.DEVICE_COUNT, 0);
        }
        for (int device = 0; device < devices.getRowCount(); device++) {
            if (!table.isRemoved(device)
                    || getFirstOrder(device, Direction.IMPORT) != OrderTable.NONE
                    || getFirstOrder(device, Direction.EXPORT) != OrderTable.NONE) {
                linkDevice(device, table.getHome(device));
            }
        }
    }

    private void linkDevice(int device, int home) {
        devices.set(device, NEXT_DEVICE, getFirstDevice(home));
        homes.set(home, HomeRow.FIRST_DEVICE, device);
        homes.add(home, HomeRow.DEVICE_COUNT, 1);
    }

    public int getFirstDevice(int home) {
        return homes.get(home, HomeRow.FIRST_DEVICE);
    }

    /** Returns the next device of the same home, or {@link OrderTable#NONE}. */
    public int getNextDevice(int device) {
        return devices.get(device, NEXT_DEVICE);
    }

    public int getDeviceCount(int home) {
        return homes.get(home, HomeRow.DEVICE_COUNT);
    }

    /** Returns the device's newest order in {@code direction}, or {@link OrderTable#NONE}. */
    public int getFirstOrder(int device, Direction direction) {
        return devices.get(device, FIRST_ORDER + direction.getIndex());
    }

    void setFirstOrder(int device, Direction direction, int order) {
        devices.set(device, FIRST_ORDER + direction.getIndex(), order);
    }

    public int getOrderCount(int home, Direction direction) {
        return homes.get(home, HomeRow.ORDER_COUNT + direction.getIndex());
    }

    void addOrderCount(int home, Direction direction, int count) {
        homes.add(home, HomeRow.ORDER_COUNT + direction.getIndex(), count);
    }

    /** Returns the energy of the home's live orders, except those that {@link OrderTable#recountLiveEnergy} leaves out. */
    public long getLiveWh(int home, Direction direction) {
        return homes.getLong(home, HomeRow.LIVE_WH + 2 * direction.getIndex());
    }

    void addLiveWh(int home, Direction direction, long energyWh) {
        homes.addLong(home, HomeRow.LIVE_WH + 2 * direction.getIndex(), energyWh);
    }

    int prefetch() {
        return devices.prefetch() + homes.prefetch();
    }

    public int prefetchDevice(int device) {
        return devices.prefetchRow(device);
    }

    public int prefetchHome(int home) {
        return homes.prefetchRow(home);
    }

    int prefetchAll() {
        return devices.prefetchAll() + homes.prefetchAll();
    }

    void readOrWriteFields(Codec codec) {
        devices.readOrWriteFields(codec);
        homes.readOrWriteColumns(codec, codec.hasFieldsOf(4) ? HomeRow.COLUMN_COUNT : HomeRow.ACCOUNTS);
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, devices, homes);
    }
}
