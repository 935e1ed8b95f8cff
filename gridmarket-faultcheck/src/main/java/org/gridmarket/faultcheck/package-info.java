/** Checks the system's promises from the clients' side, while real node processes fail under load. */
package org.gridmarket.faultcheck;
