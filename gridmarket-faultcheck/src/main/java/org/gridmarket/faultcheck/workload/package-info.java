/** A seeded grid and its traffic, which use only the public client. */
package org.gridmarket.faultcheck.workload;
