/**
 * Checks of the market's promises that use only its inputs and outputs: operations, events and postings. They share no
 * state and no arithmetic with the engine, so that an error in its bookkeeping cannot hide itself.
 */
package org.gridmarket.core.audit;
