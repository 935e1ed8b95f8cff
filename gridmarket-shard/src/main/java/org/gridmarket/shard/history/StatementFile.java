package org.gridmarket.shard.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.protocol.v1.log.BlockIndex;
import org.gridmarket.protocol.v1.log.StatementBlock;

/** The {@link StatementBlock}s of one compacted segment. All replicas have the same blocks in the same order. */
public final class StatementFile {
    private final BlockFile file;

    private StatementFile(BlockFile file) {
        this.file = file;
    }

    /** Opens the blocks of {@code segment}, of which there are none once they have expired. */
    public static StatementFile open(History history, History.Segment segment) throws IOException {
        Path path = history.findStatementFile(segment);
        return new StatementFile(
                path == null ? new BlockFile(segment.file(), BlockIndex.getDefaultInstance()) : BlockFile.open(path));
    }

    /** Returns each block's feeder. */
    public List<String> listFeederIds() {
        return file.index().getFeederIdsList();
    }

    public StatementBlock readBlock(int blockIndex) throws IOException {
        return StatementBlock.parseFrom(file.readBlock(blockIndex));
    }
}
