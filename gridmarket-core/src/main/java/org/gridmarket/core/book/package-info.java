/** The market of a feeder: commands, matching, the queue, releases and curtailment. Start at {@code Feeder}. */
package org.gridmarket.core.book;
