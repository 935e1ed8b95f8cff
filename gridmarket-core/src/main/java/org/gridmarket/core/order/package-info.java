/** Commands, events, and the tables that hold devices, orders and fills. */
package org.gridmarket.core.order;
