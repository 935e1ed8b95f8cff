/** Creates clusters, loads scenarios into them, and runs them on one machine. */
package org.gridmarket.server.launcher;
