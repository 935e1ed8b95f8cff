/** A small HTTP/1.1 server with a router, JSON input and output, and resource limits. It knows nothing of markets. */
package org.gridmarket.server.http;
