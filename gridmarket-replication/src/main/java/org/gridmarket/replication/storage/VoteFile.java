package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.replication.proto.VoteState;

/**
 * The durable term and vote. The file is one disk sector that is overwritten in place, so an update is atomic and costs
 * one synchronous write.
 */
public final class VoteFile {
    private static final int SECTOR_BYTES = 512;

    private final Path file;
    private volatile VoteState state;
    private volatile LongConsumer termListener = term -> {};

    VoteFile(Path file) throws IOException {
        this.file = file;
        this.state = VoteState.parseFrom(FileFormat.decodeBlock(file, Files.readAllBytes(file)));
    }

    static void create(Path file, String nodeId) throws IOException {
        DurableFiles.writeAtomically(
                file, encodeSector(VoteState.newBuilder().setNodeId(nodeId).build()));
    }

    public VoteState getState() {
        return state;
    }

    /** Sets the listener that receives each term before its write, which a slow disk can block for seconds. */
    public void setTermListener(LongConsumer listener) {
        termListener = listener;
    }

    /** Stores {@code term} and {@code votedFor}, which is empty for no vote. */
    public synchronized void saveVote(long term, String votedFor) throws IOException {
        termListener.accept(term);
        VoteState updated =
                state.toBuilder().setTerm(term).setVotedFor(votedFor).build();
        Files.write(file, encodeSector(updated), StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        state = updated;
    }

    private static byte[] encodeSector(VoteState state) {
        return Arrays.copyOf(FileFormat.encodeBlock(state.toByteArray()), SECTOR_BYTES);
    }
}
