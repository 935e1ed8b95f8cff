package org.gridmarket.core.book;

import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderIndex;
import org.gridmarket.core.order.OrderTable;

/**
 * Loads the state that a window of commands will read into the processor's cache, and changes nothing.
 *
 * <p>A command follows dozens of references, and each cache miss takes ten times as long alone as beside others. Every
 * pass here takes one step along those references for all commands, so that their misses overlap. See
 * journal/command-cost.md.
 */
public final class CommandPrefetcher {
    /** Enough commands to overlap, and few enough for their state to stay in the cache. */
    public static final int WINDOW_SIZE = 12;

    /** The orders of a home's other devices are loaded only if it has at most this many devices. */
    private static final int MAX_HOME_DEVICE_COUNT = 4;

    private static final int REFERENCES_PER_CACHE_LINE = 16;

    private final ScratchBuffers scratch;
    private final Object[][] hotObjects = new Object[WINDOW_SIZE][];
    private final Command[] commands = new Command[WINDOW_SIZE];
    private final Book[] books = new Book[WINDOW_SIZE * MAX_HOME_DEVICE_COUNT];
    private final int[] devices = new int[WINDOW_SIZE];
    private final int[] orders = new int[WINDOW_SIZE * MAX_HOME_DEVICE_COUNT];
    private int size;

    public CommandPrefetcher(ScratchBuffers scratch) {
        this.scratch = scratch;
    }

    /** Takes the result of {@link Feeder#collectHotObjects}, which starts with the book. */
    public void add(Object[] feederObjects, int device, Command command) {
        commands[size] = command;
        hotObjects[size] = feederObjects;
        devices[size++] = device;
    }

    /** Loads the state of the added devices, and empties the window. */
    public void prefetchWindow() {
        scratch.prefetchedSum += prefetchHotObjects() + prefetchArrays() + prefetchHomes() + prefetchUnsettledIds();
        for (int index = size - 1; index >= 0; index--) {
            addOppositeOrders(books[index], devices[index]);
        }
        while (size > 0) {
            scratch.prefetchedSum += prefetchOrderRows() + followOrders();
        }
    }

    private int prefetchHotObjects() {
        int sum = 0;
        for (int index = 0; index < size; index++) {
            Object[] objects = hotObjects[index];
            for (int offset = objects.length - 1; offset >= 0; offset -= REFERENCES_PER_CACHE_LINE) {
                sum += objects[offset] == objects ? 1 : 0;
            }
        }
        for (int index = 0; index < size; index++) {
            for (Object object : hotObjects[index]) {
                // A type test is the cheapest read of an object's header.
                sum += object instanceof Integer ? 1 : 0;
            }
            books[index] = (Book) hotObjects[index][0];
        }
        return sum;
    }

    private int prefetchArrays() {
        int sum = 0;
        for (int index = 0; index < size; index++) {
            Book book = books[index];
            sum += book.devices.prefetch()
                    + book.orders.prefetch()
                    + book.allowanceState.getRows().prefetch()
                    + book.changedRows.size()
                    + book.queueChanges[0].prefetch()
                    + book.availability.prefetch();
        }
        for (int index = 0; index < size; index++) {
            Book book = books[index];
            sum += book.devices.prefetchRow(devices[index])
                    + book.feederId.charAt(0)
                    + book.allowanceState.prefetchSlot(0)
                    + book.orders.getIndex().prefetchDevice(devices[index]);
        }
        return sum;
    }

    private int prefetchHomes() {
        int sum = 0;
        for (int index = 0; index < size; index++) {
            Book book = books[index];
            int home = book.devices.getHome(devices[index]);
            orders[index] = book.orders.getFirstOfDevice(devices[index]);
            sum += book.devices.prefetchId(devices[index])
                    + book.orders.getIndex().prefetchHome(home);
        }
        return sum;
    }

    /** A placement looks its id up, and a cancel adds it. */
    private int prefetchUnsettledIds() {
        int sum = 0;
        for (int index = 0; index < size; index++) {
            if (commands[index].action() != Action.AMEND) {
                sum += books[index].unsettledIds.isUnsettled(devices[index], commands[index].orderId(), 0) ? 1 : 0;
            }
        }
        return sum;
    }

    /** Appends the lists of the home's other devices from which a command of {@code device} takes its cost floors. */
    private void addOppositeOrders(Book book, int device) {
        OrderIndex index = book.orders.getIndex();
        int home = book.devices.getHome(device);
        if (index.getOrderCount(home, Direction.EXPORT) == 0 || index.getDeviceCount(home) > MAX_HOME_DEVICE_COUNT) {
            return;
        }
        Direction opposite =
                index.getFirstOrder(device, Direction.EXPORT) == OrderTable.NONE ? Direction.EXPORT : Direction.IMPORT;
        for (int other = index.getFirstDevice(home); other != OrderTable.NONE; other = index.getNextDevice(other)) {
            if (other != device) {
                books[size] = book;
                orders[size++] = index.getFirstOrder(other, opposite);
            }
        }
    }

    /** Loads each device's current order, and drops the devices that have no more. */
    private int prefetchOrderRows() {
        int sum = 0;
        int keptCount = 0;
        for (int index = 0; index < size; index++) {
            if (orders[index] != OrderTable.NONE) {
                sum += books[index].orders.prefetchRow(orders[index]);
                books[keptCount] = books[index];
                orders[keptCount++] = orders[index];
            }
        }
        size = keptCount;
        return sum;
    }

    private int followOrders() {
        int sum = 0;
        for (int index = 0; index < size; index++) {
            OrderTable table = books[index].orders;
            sum += table.prefetchIdAndSchedule(orders[index]);
            orders[index] = table.getNextOfDevice(orders[index]);
        }
        return sum;
    }
}
