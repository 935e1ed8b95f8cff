/** Immutable descriptions of markets, devices and orders. */
package org.gridmarket.core.view;
