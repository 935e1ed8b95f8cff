package org.gridmarket.gateway.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.client.ClientException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportQuotaTest {
    private static final Caller FIRST = new Caller("first", Role.AGGREGATOR, List.of("a-"));
    private static final Caller SECOND = new Caller("second", Role.AGGREGATOR, List.of("b-"));

    @TempDir
    private Path directory;

    private ExportQuota quota;

    @BeforeEach
    void createQuota() {
        quota = new ExportQuota(directory, 100);
    }

    @Test
    void pagesBeyondTheMemoryAreReadFromAFile() {
        ExportQuota.Reservation reservation = quota.reserve(FIRST);
        List<ByteString> pages = Stream.of("a", "b", "c")
                .map(letter -> ByteString.copyFromUtf8(letter.repeat(70)))
                .toList();

        List<Supplier<ByteString>> readers =
                pages.stream().map(reservation::storePage).toList();

        assertThat(readers.stream().map(Supplier::get)).containsExactlyElementsOf(pages);
        reservation.release();
        assertThatThrownBy(readers.get(2)::get).isInstanceOf(ClientException.class);
        assertThatThrownBy(() -> reservation.storePage(pages.get(0))).isInstanceOf(ClientException.class);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void secondLargeExportOfATokenSucceedsAfterTheFirst() {
        ByteString page = ByteString.copyFrom(new byte[101]);
        ExportQuota.Reservation first = quota.reserve(FIRST);
        ExportQuota.Reservation second = quota.reserve(FIRST);
        first.storePage(page);
        assertThatThrownBy(() -> second.storePage(page)).hasMessageContaining("too many large exports");

        first.release();

        assertThat(second.storePage(page).get()).isEqualTo(page);
        second.release();
    }

    @Test
    void releaseReturnsTheMemoryOnceAndStopsLaterReads() {
        ExportQuota.Reservation first = quota.reserve(FIRST);
        ExportQuota.Reservation second = quota.reserve(SECOND);
        first.addBytes(60);
        assertThatThrownBy(() -> second.addBytes(41)).hasMessageContaining("more memory");

        first.release();
        first.release();

        assertThatThrownBy(() -> first.addBytes(1)).isInstanceOf(ClientException.class);
        second.addBytes(100);
        assertThatThrownBy(() -> second.addBytes(1)).hasMessageContaining("more memory");
    }

    @Test
    void limitsTheExportsOfOneToken() {
        List<ExportQuota.Reservation> reservations =
                Stream.generate(() -> quota.reserve(FIRST)).limit(4).toList();

        assertThatThrownBy(() -> quota.reserve(FIRST)).hasMessageContaining("too many exports");
        assertThatCode(() -> quota.reserve(SECOND)).doesNotThrowAnyException();
        reservations.get(0).release();
        assertThatCode(() -> quota.reserve(FIRST)).doesNotThrowAnyException();
    }
}
