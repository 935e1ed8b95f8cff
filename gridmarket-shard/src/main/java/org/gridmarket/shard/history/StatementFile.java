package org.gridmarket.shard.history;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.protocol.v1.log.BlockIndex;
import org.gridmarket.protocol.v1.log.StatementBlock;

/** The {@link StatementBlock}s of one compacted segment. They depend on the segment's start and end, which may differ between replicas. */
public final class StatementFile {
    private final BlockFile file;

    private StatementFile(BlockFile file) {
        this.file = file;
    }

    /** Opens the blocks of {@code segment}, of which there are none once they have expired. */
    public static StatementFile open(History history, History.Segment segment) throws IOException {
        Path path = history.findStatementFile(segment);
        if (path == null) {
            return new StatementFile(new BlockFile(segment.file(), BlockIndex.getDefaultInstance()));
        }
        try {
            return new StatementFile(BlockFile.open(path));
        } catch (NoSuchFileException exception) {
            if (history.findStatementFile(segment) != null) {
                throw new InvalidRecordException(path, "is missing");
            }
            // It has expired since the lookup.
            return open(history, segment);
        }
    }

    /**
     * Returns the block of {@code segment} at which to continue a read that took {@code blockCount} blocks of the segment {@code
     * [startPosition, endPosition)} on any replica. For another segment that is the first block, so events may be read twice.
     */
    public static int findResumeIndex(History.Segment segment, long startPosition, long endPosition, int blockCount) {
        return segment.startPosition() == startPosition && segment.endPosition() == endPosition ? blockCount : 0;
    }

    /** Returns each block's feeder. */
    public List<String> listFeederIds() {
        return file.index().getFeederIdsList();
    }

    public StatementBlock readBlock(int blockIndex) throws IOException {
        return StatementBlock.parseFrom(file.readBlock(blockIndex));
    }
}
