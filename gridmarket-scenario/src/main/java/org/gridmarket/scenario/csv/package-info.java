/** CSV input as people and spreadsheets save it, and fast CSV output. */
package org.gridmarket.scenario.csv;
