/** The market parameters. */
package org.gridmarket.core.config;
