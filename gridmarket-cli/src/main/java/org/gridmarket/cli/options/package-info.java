/** Options that commands of several packages share. */
package org.gridmarket.cli.options;
