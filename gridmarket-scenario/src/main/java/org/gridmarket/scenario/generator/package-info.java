/** Synthetic scenarios. Equal options give identical output on every JVM and with any number of threads. */
package org.gridmarket.scenario.generator;
