/** The headers and the records of operator changes. */
package org.gridmarket.protocol.change;
