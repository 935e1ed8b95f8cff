/** Supply, rent, a feeder's cost function, and versioned quotes. */
package org.gridmarket.core.pricing;
