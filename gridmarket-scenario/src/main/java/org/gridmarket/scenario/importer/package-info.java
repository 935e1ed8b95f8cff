/** Importers of charging sessions and of wholesale prices. */
package org.gridmarket.scenario.importer;
