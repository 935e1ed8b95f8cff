/** The record of operator changes, which also recognizes a repeated or an outdated call. */
package org.gridmarket.core.change;
