package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Passes messages that are already encoded. */
final class BytesMarshaller implements MethodDescriptor.Marshaller<ByteString> {

    @Override
    public InputStream stream(ByteString message) {
        return new MessageStream(message);
    }

    @Override
    public ByteString parse(InputStream stream) {
        try {
            return ByteString.readFrom(stream);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** With these two interfaces, gRPC copies the bytes straight into one buffer of the right size. */
    private static final class MessageStream extends FilterInputStream implements KnownLength, Drainable {

        MessageStream(ByteString message) {
            super(message.newInput());
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            return (int) in.transferTo(target);
        }
    }
}
