package org.gridmarket.client;

import io.grpc.MethodDescriptor;
import org.gridmarket.protocol.v1.OperationProto;
import org.jspecify.annotations.Nullable;

/** A request message with its method, its bearer token and, for an operator's change, its header. */
record UnaryRequest<Q, R>(
        String token, MethodDescriptor<Q, R> method, Q message, OperationProto.@Nullable ChangeHeader header) {

    UnaryRequest(String token, MethodDescriptor<Q, R> method, Q message) {
        this(token, method, message, null);
    }
}
