package org.gridmarket.cli.invoice;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LineWriterTest {
    @Test
    void totalBeyondTheRangeOfALongIsExact(@TempDir Path directory) throws IOException {
        Accounts accounts = new Accounts();
        SlotFiles slots = new SlotFiles(directory, 1);
        for (String deviceId : new String[] {"a", "b", "c"}) {
            slots.addEntry(
                    0, SlotFiles.Kind.TRADE, accounts.getIndex(deviceId, "acme"), 1000, 4_000_000_000_000_000_001L);
        }

        try (LineWriter writer = new LineWriter(directory, accounts, null)) {
            assertThat(String.valueOf(writer.writeSlot(slots, 0, 0))).isEqualTo("12000000000000000003");
            Invoice.writeFile(directory, writer.listInvoices());
        }

        assertThat(directory.resolve(Invoice.FILE)).content().contains("acme,3,120000000000.00000003,0.00000000,");
    }
}
