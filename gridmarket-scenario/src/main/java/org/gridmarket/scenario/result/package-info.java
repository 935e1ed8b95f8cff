/** Writers of a run's result files. Their row order is canonical, so equal results give identical bytes. */
package org.gridmarket.scenario.result;
