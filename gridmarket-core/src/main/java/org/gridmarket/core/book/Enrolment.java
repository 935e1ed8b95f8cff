package org.gridmarket.core.book;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.fairness.ScarcityOutlook;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;

/** Adds devices to a feeder and removes them. */
public final class Enrolment {
    /** The estimate of demand includes this much typical demand, so that a few large orders move it little. */
    private static final int PRIOR_WH = 30_000;

    private static final int MAX_EXCESS_PERMILLE = 4000;

    private final Book book;
    private final DeviceTable devices;
    private long activeDeviceCount;

    /** By direction, the daily energy that is typical of the active devices. */
    private long[] typicalDailyWh = new long[2];

    /** By direction, the share by which the first day's orders exceed what is typical of their devices. */
    private long[] excessPermille = new long[2];

    Enrolment(Book book) {
        this.book = book;
        devices = book.devices;
    }

    /** Appends {@code newDevices}, whose ids must be new, to the device table. It adds none if a limit is exceeded. */
    public void enrol(List<Device> newDevices) {
        Limits.checkRange(
                "device count of feeder '" + book.feederId + "'",
                (long) devices.getDeviceCount() + newDevices.size(),
                0,
                Limits.MAX_DEVICES_PER_FEEDER);
        Map<String, Integer> homesById = new HashMap<>();
        Map<String, Integer> deviceCountsByHomeId = new HashMap<>();
        for (int device = 0; device < devices.getDeviceCount(); device++) {
            String homeId = devices.getHomeId(devices.getHome(device));
            homesById.put(homeId, devices.getHome(device));
            deviceCountsByHomeId.merge(homeId, 1, Integer::sum);
        }
        for (Device device : newDevices) {
            if (deviceCountsByHomeId.merge(device.homeId(), 1, Integer::sum) > Limits.MAX_DEVICES_PER_HOME) {
                throw new InvalidInputException(
                        "home '" + device.homeId() + "' has more than " + Limits.MAX_DEVICES_PER_HOME + " devices");
            }
        }
        for (Device device : newDevices) {
            countDevice(devices.addDevice(device, homesById.computeIfAbsent(device.homeId(), this::addHome)), 1);
        }
    }

    private int addHome(String homeId) {
        book.orders.addHome();
        book.history.addHome();
        book.demandCap.addHome();
        return devices.addHome(homeId);
    }

    /** Removes a device, which takes its orders out of the queue, or restores it. */
    public void setRemoved(int device, boolean removed) {
        if (devices.isRemoved(device) == removed) {
            return;
        }
        devices.setRemoved(device, removed);
        countDevice(device, removed ? -1 : 1);
        Trader trader = new Trader(book);
        for (int order = book.orders.getFirstOfHome(devices.getHome(device));
                order != OrderTable.NONE;
                order = book.orders.getNextOfHome(order)) {
            trader.begin(order);
            trader.commit(order);
            book.markWindowImproved(order, Urgency.PROMPT);
        }
    }

    private void countDevice(int device, int sign) {
        activeDeviceCount += sign;
        long maxDailyWh = 0;
        for (Direction direction : Direction.BOTH) {
            long dailyWh = estimateDailyWh(device, direction);
            typicalDailyWh[direction.getIndex()] += sign * dailyWh;
            maxDailyWh = Math.max(maxDailyWh, dailyWh);
        }
        book.demandCap.countDevice(devices.getHome(device), maxDailyWh, sign);
    }

    /** Compares the live orders with what is typical of their devices. Only a feeder with no history needs that. */
    void estimateDemand() {
        OrderTable orders = book.orders;
        long[] orderedWh = {PRIOR_WH, PRIOR_WH};
        long[] typicalWh = {PRIOR_WH, PRIOR_WH};
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.isLive(order)) {
                Direction direction = orders.getDirection(order);
                orderedWh[direction.getIndex()] +=
                        Math.min(orders.getEnergyWh(order), orders.computeWindowWh(order, 0));
                typicalWh[direction.getIndex()] += estimateDailyWh(orders.getDevice(order), direction);
            }
        }
        Arrays.setAll(
                excessPermille,
                index -> Math.max(0, orderedWh[index] - typicalWh[index]) * IntegerMath.PERMILLE / typicalWh[index]);
    }

    private long estimateDailyWh(int device, Direction direction) {
        return ScarcityOutlook.estimateDailyWh(devices.getKind(device), devices.getRatingWatts(device, direction));
    }

    void report(Link link) {
        link.setOutgoingHeader(Summary.Header.DEVICE_COUNT, activeDeviceCount);
        for (int index = 0; index < typicalDailyWh.length; index++) {
            long excessWh =
                    typicalDailyWh[index] * Math.min(excessPermille[index], MAX_EXCESS_PERMILLE) / IntegerMath.PERMILLE;
            link.setOutgoingHeader(Summary.Header.TYPICAL_DAILY_WH + index, typicalDailyWh[index] + excessWh);
        }
    }

    void transfer(Codec codec) {
        activeDeviceCount = codec.transfer(activeDeviceCount);
        typicalDailyWh = codec.transfer(typicalDailyWh);
        excessPermille = codec.transfer(excessPermille);
    }
}
