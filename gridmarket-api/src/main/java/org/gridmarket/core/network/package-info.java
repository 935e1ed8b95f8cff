/** The capacity tree and its devices. */
package org.gridmarket.core.network;
