package org.gridmarket.control;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.control.ControlState;

/** A stored control state: a CRC-32C, then the protobuf message, which carries the format version. */
public final class ControlStateFile {
    static final String FILE_NAME = "state.bin";

    private ControlStateFile() {}

    public static void writeState(Path file, ControlState state) throws IOException {
        DurableFiles.writePrivateFile(file, encodeState(state));
    }

    static byte[] encodeState(ControlState state) {
        byte[] message = state.toByteArray();
        ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + message.length);
        content.putInt(computeChecksum(ByteBuffer.wrap(message))).put(message);
        return content.array();
    }

    public static ControlState readState(Path file) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        if (content.remaining() <= Integer.BYTES || content.getInt() != computeChecksum(content.slice())) {
            throw new IOException(file + " fails its checksum");
        }
        return ControlState.parseFrom(content);
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
