/** Renders a simulation as one HTML file with inline SVG, no script and no external resource. */
package org.gridmarket.simulation.report;
