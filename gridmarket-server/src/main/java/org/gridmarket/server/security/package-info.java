/** Bearer tokens, certificates and TLS. */
package org.gridmarket.server.security;
