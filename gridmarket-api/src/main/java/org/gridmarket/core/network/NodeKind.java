package org.gridmarket.core.network;

/** The role of a network node. A feeder is a leaf and holds devices; the other kinds hold nodes. */
public enum NodeKind {
    GSP,
    SUBSTATION,
    FEEDER
}
