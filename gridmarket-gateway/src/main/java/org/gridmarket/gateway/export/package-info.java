/** What the HTTP and gRPC exports of a whole fleet share: their memory quota, and the gRPC stream of live orders. */
package org.gridmarket.gateway.export;
