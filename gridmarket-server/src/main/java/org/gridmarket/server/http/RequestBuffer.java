package org.gridmarket.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.Semaphore;

/** Collects the request bodies of one connection, one at a time, within the server's memory budget. */
final class RequestBuffer {
    /** This much of each body is outside the shared budget, so large uploads cannot starve commands. */
    private static final int UNBUDGETED_BYTES = 4096;

    private final int maxBodyBytes;
    private final Semaphore sharedBudgetBytes;
    private ByteArrayOutputStream content = new ByteArrayOutputStream();
    private int reservedBytes;

    RequestBuffer(int maxBodyBytes, Semaphore sharedBudgetBytes) {
        this.maxBodyBytes = maxBodyBytes;
        this.sharedBudgetBytes = sharedBudgetBytes;
    }

    void checkSize(long bodyBytes) {
        if (bodyBytes > maxBodyBytes) {
            throw new HttpException(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "body_too_large",
                    "body exceeds the limit of " + maxBodyBytes + " bytes");
        }
    }

    void append(ByteBuf chunk) {
        int bodyBytes = content.size() + chunk.readableBytes();
        checkSize(bodyBytes);
        int extraBytes = Math.max(0, bodyBytes - UNBUDGETED_BYTES) - reservedBytes;
        if (!sharedBudgetBytes.tryAcquire(extraBytes)) {
            throw HttpException.unavailable("too many large request bodies are in progress");
        }
        reservedBytes += extraBytes;
        content.writeBytes(ByteBufUtil.getBytes(chunk));
    }

    /** Returns the body. It counts against the budget until {@link #release}. */
    byte[] takeBody() {
        byte[] body = content.toByteArray();
        content = new ByteArrayOutputStream();
        return body;
    }

    void release() {
        content = new ByteArrayOutputStream();
        sharedBudgetBytes.release(reservedBytes);
        reservedBytes = 0;
    }
}
