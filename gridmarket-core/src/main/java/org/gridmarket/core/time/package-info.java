/** The two clocks and the rolling window of slots. */
package org.gridmarket.core.time;
