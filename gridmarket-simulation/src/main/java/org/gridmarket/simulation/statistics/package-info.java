/**
 * Measures a run from its device events: service, fairness, money and network loading. All sums are integers, so the
 * figures do not depend on thread order or on the JDK.
 */
package org.gridmarket.simulation.statistics;
