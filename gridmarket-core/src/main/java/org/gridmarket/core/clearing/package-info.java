/** The market of a node with children: it sums their curves and divides its allowance between them. */
package org.gridmarket.core.clearing;
