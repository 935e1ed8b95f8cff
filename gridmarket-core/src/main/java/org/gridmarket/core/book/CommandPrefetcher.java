package org.gridmarket.core.book;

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
    public static final int WINDOW_SIZE = 32;

    private final Workspace workspace;
    private final Feeder[] feeders = new Feeder[WINDOW_SIZE];
    private final Book[] books = new Book[WINDOW_SIZE];
    private final int[] devices = new int[WINDOW_SIZE];
    private final int[] orders = new int[WINDOW_SIZE];
    private int size;

    public CommandPrefetcher(Workspace workspace) {
        this.workspace = workspace;
    }

    public void add(Feeder feeder, int device) {
        feeders[size] = feeder;
        books[size] = feeder.getBook();
        devices[size++] = device;
    }

    /** Loads the state of the added devices, and empties the window. */
    public void prefetchWindow() {
        workspace.prefetchedSum += prefetchHotObjects() + prefetchArrays() + prefetchHomes();
        while (size > 0) {
            workspace.prefetchedSum += prefetchOrderRows() + followOrders();
        }
    }

    private int prefetchHotObjects() {
        int sum = 0;
        for (int index = 0; index < size; index++) {
            Object[] objects = feeders[index].hotObjects;
            sum += objects[objects.length / 2] == objects[objects.length - 1] ? 1 : 0;
        }
        for (int index = 0; index < size; index++) {
            sum += feeders[index].prefetchHotObjects();
        }
        return sum;
    }

    private int prefetchArrays() {
        int sum = 0;
        for (int index = 0; index < size; index++) {
            Book book = books[index];
            sum += book.devices.prefetch()
                    + book.orders.prefetch()
                    + book.boundary.getRows().prefetch()
                    + book.changedRows.size()
                    + book.queueChanges[0].prefetch()
                    + book.offers.prefetch();
        }
        for (int index = 0; index < size; index++) {
            Book book = books[index];
            sum += book.devices.prefetchRow(devices[index])
                    + book.feederId.charAt(0)
                    + book.boundary.prefetchSlot(0)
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
            sum += book.devices.prefetchId(devices[index]) + book.policy.prefetchHome(home);
            sum += book.orders.getIndex().prefetchHome(home);
        }
        return sum;
    }

    /** Loads each device's current order, and drops the devices that have no more. */
    private int prefetchOrderRows() {
        int sum = 0;
        int keptCount = 0;
        for (int index = 0; index < size; index++) {
            if (orders[index] != OrderTable.NONE) {
                sum += books[index].orders.prefetchRow(orders[index]);
                books[keptCount] = books[index];
                devices[keptCount] = devices[index];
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
