/** Flat tables and their binary encoding. */
package org.gridmarket.core.state;
