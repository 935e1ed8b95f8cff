package org.gridmarket.core.simulation;

/** A state in which the engine stays safe but does not make progress. The simulation counts the seeds that end in one. */
enum KnownLimitation {
    /**
     * A parent has almost no headroom in either direction, and its children net against each other. Neither side can be
     * curtailed first, and two markets cannot commit atomically, so a change stays pending until that slot ends. The
     * headroom that the curtailments have reserved idles meanwhile.
     */
    CURTAILMENT_DEADLOCK,

    /** An amended order keeps a fill outside its new window, as others rely on it, and takes no more in that slot. */
    FILL_ACROSS_WINDOW_EDGE
}
