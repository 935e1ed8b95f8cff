/** Slow, plain implementations of the market rules, which share no logic with the engine and which it must match. */
package org.gridmarket.core.reference;
