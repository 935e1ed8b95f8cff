package org.gridmarket.client;

import io.grpc.MethodDescriptor;

/** A request message with its method and bearer token. */
record UnaryRequest<Q, R>(String token, MethodDescriptor<Q, R> method, Q message) {}
