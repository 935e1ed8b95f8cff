/** Requests that span nodes: membership changes, pauses, snapshot exports and the uniqueness of device ids. */
package org.gridmarket.server.maintenance;
