package org.gridmarket.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gridmarket.protocol.control.ControlState;

/** The directory with a node's cached control state and, if it has one, its replica of the control shard. */
public record ControlDirectory(Path path) {
    public Path getLogDirectory() {
        return path.resolve("log");
    }

    /** Stores the state of a new cluster, so that its nodes need not ask each other for it. */
    public void writeInitialState(ControlState initialState) throws IOException {
        ControlStateFile.writeState(prepareCacheFile(), initialState);
    }

    public ControlCache openCache(ControlState initialState) throws IOException {
        return new ControlCache(prepareCacheFile(), initialState);
    }

    private Path prepareCacheFile() throws IOException {
        return Files.createDirectories(path).resolve(ControlStateFile.FILE_NAME);
    }
}
