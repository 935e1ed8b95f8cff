/** Serves the dashboard, a static page that reads the HTTP API. Its files are this package's resources. */
package org.gridmarket.gateway.dashboard;
