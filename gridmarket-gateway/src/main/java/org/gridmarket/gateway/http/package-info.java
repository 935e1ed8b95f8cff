/** Configures Jetty, and adds what the routes share: authentication, quotas, typed input and JSON errors. */
package org.gridmarket.gateway.http;
