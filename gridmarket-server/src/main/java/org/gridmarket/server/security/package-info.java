/** Certificates and TLS. */
package org.gridmarket.server.security;
