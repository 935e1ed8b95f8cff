/** Units, input limits and integer arithmetic for the markets. The core does no I/O and has no floating point. */
package org.gridmarket.core;
