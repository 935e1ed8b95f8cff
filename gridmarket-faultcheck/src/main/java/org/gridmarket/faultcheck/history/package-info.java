/** The record of what clients observe, and one check for each promise. */
package org.gridmarket.faultcheck.history;
