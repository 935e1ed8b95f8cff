package org.gridmarket.simulation.fleet;

/** Totals over the events that a fleet has received. Bought and sold energy is firm, net of releases and curtailment. */
public record FleetFigures(
        long marketMillis,
        long commandCount,
        long refusalCount,
        long eventCount,
        long boughtWh,
        long soldWh,
        long curtailedWh) {}
