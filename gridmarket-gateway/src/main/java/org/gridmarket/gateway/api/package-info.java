/**
 * The market's HTTP API. Each route converts JSON to core types, calls the Java client with the caller's token, and
 * converts the result back, so routing, retries and authorization are not repeated here.
 */
package org.gridmarket.gateway.api;
