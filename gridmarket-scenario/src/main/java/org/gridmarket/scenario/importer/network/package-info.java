/** Reads electrical network models and reduces them to capacity trees. */
package org.gridmarket.scenario.importer.network;
