/** Process, network, disk and clock faults for nodes on this machine. Linux only. */
package org.gridmarket.faultcheck.injection;
