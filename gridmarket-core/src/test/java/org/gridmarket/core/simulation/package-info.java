/** Seeded fault simulation and exhaustive exploration of whole trees, and the planted faults that both must catch. */
package org.gridmarket.core.simulation;
