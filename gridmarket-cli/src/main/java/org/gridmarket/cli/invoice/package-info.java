/** Nets a period's charges by device and slot, adds the imbalance of meter readings, and writes the invoices. */
package org.gridmarket.cli.invoice;
