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
        this.state = VoteState.parseFrom(FileFormat.decodeBlock(file, LogFiles.readAllBytes(file)));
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
        if (RecoveryEpochs.isInLaterEpoch(state.getTerm(), term)) {
            throw new IOException("term " + term + " precedes the epoch of the stored term " + state.getTerm());
        }
        termListener.accept(term);
        writeState(state.toBuilder().setTerm(term).setVotedFor(votedFor).build());
    }

    /** Stores {@code term} if it is of a later epoch than the stored one, and returns whether it is. */
    public boolean saveLaterEpoch(long term, String witnessId) throws IOException {
        // The first test takes no lock, because a vote's write holds it.
        if (!RecoveryEpochs.isInLaterEpoch(term, state.getTerm())) {
            return false;
        }
        synchronized (this) {
            if (term > state.getTerm()) {
                writeState(state.toBuilder()
                        .setTerm(term)
                        .setEpochWitnessId(witnessId)
                        .build());
            }
        }
        return true;
    }

    private void writeState(VoteState updated) throws IOException {
        Files.write(file, encodeSector(updated), StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        state = updated;
    }

    private static byte[] encodeSector(VoteState state) {
        return Arrays.copyOf(FileFormat.encodeBlock(state.toByteArray()), SECTOR_BYTES);
    }
}
