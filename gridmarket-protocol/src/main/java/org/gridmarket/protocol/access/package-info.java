/** Bearer tokens, roles and rate limits, which the HTTP and gRPC listeners share. */
package org.gridmarket.protocol.access;
