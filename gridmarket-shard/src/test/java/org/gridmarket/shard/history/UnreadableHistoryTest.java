package org.gridmarket.shard.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A local file that cannot be read is damage, which the replica repairs. A directory opens, and then fails each read. */
class UnreadableHistoryTest {
    @TempDir
    Path directory;

    private History history;

    @BeforeEach
    void writeOneCompactedAndOneRawSegment() throws IOException {
        history = new History(directory.resolve("history"), 1);
        RecordBuffer records = new RecordBuffer(0);
        for (int index = 0; index < 2; index++) {
            records.append(RecordKind.OPERATION, -1, new byte[10], 10);
            history.append(records);
            records.advance();
        }
        history.expireEvents(history.getSegment(0).endPosition(), directory);
    }

    @AfterEach
    void closeHistory() throws IOException {
        history.close();
    }

    @Test
    void unreadableSegmentsAreDamage() throws IOException {
        for (History.Segment segment : history.listSegments()) {
            Files.delete(segment.file());
            Files.createDirectory(segment.file());

            try (HistoryReader reader = HistoryReader.createRandom(history)) {
                assertThatThrownBy(() -> reader.seek(segment.startPosition()))
                        .isInstanceOf(InvalidRecordException.class);
            }
        }
    }

    @Test
    void missingOrUnreadableStatementFileIsDamage() throws IOException {
        Path file = history.listStatementFiles().get(0);

        Files.delete(file);
        assertThatThrownBy(() -> StatementFile.open(history, history.getSegment(0)))
                .isInstanceOf(InvalidRecordException.class);

        Files.createDirectory(file);
        assertThatThrownBy(() -> StatementFile.open(history, history.getSegment(0)))
                .isInstanceOf(InvalidRecordException.class);
    }
}
