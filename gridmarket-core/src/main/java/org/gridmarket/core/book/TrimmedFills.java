package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.view.DeviceDetail;

/** The parts of fills that have just left the schedules. A trade trims them up to the trading second, so they may still be running. */
final class TrimmedFills {
    /** Covers the skew between a reader's clock and the shard's. */
    private static final long RETENTION_MILLIS = 1000;

    private record Entry(int device, DeviceDetail.Fill fill) {
        boolean isRetained(long nowMillis) {
            return fill.endMillis() + RETENTION_MILLIS > nowMillis;
        }

        Entry transfer(Codec codec) {
            return new Entry(
                    codec.transfer(device),
                    new DeviceDetail.Fill(
                            codec.transfer(fill.startMillis()),
                            codec.transfer(fill.endMillis()),
                            codec.transfer(fill.powerWatts()),
                            codec.transfer(fill.amount())));
        }
    }

    private List<Entry> entries = new ArrayList<>();

    void addFill(int device, DeviceDetail.Fill fill, long nowMillis) {
        removeExpired(nowMillis);
        Entry entry = new Entry(device, fill);
        if (entry.isRetained(nowMillis)) {
            entries.add(entry);
        }
    }

    /** Reads all entries only once the oldest has expired, so at most once in a second. */
    void removeExpired(long nowMillis) {
        if (!entries.isEmpty() && !entries.get(0).isRetained(nowMillis)) {
            entries.removeIf(entry -> !entry.isRetained(nowMillis));
        }
    }

    List<DeviceDetail.Fill> listFills(int device, long nowMillis) {
        return entries.stream()
                .filter(entry -> entry.device() == device && entry.isRetained(nowMillis))
                .map(Entry::fill)
                .toList();
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 2) {
            Entry blank = new Entry(0, new DeviceDetail.Fill(0, 0, 0, 0));
            entries = new ArrayList<>(codec.transferList(entries, blank, entry -> entry.transfer(codec)));
        }
    }
}
