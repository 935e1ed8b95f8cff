/** Limits that the HTTP and gRPC listeners share. */
package org.gridmarket.server.limits;
