package org.gridmarket.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;

/**
 * Compresses archived entries better than a general compressor, by knowing their structure. It is a {@link
 * java.util.ServiceLoader} service, because offline readers need it too. It is thread-safe.
 */
public interface ArchiveCodec {
    /** Accepts any bytes, since Raft's own entries and other groups' pass through it as well. */
    byte[] encodePayloads(List<ByteString> payloads);

    List<ByteString> decodePayloads(byte[] block) throws IOException;
}
