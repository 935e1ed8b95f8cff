package org.gridmarket.client;

import java.util.List;
import org.gridmarket.protocol.DecodedEvent;

/**
 * Consecutive events of one device.
 *
 * @param lastSequence the sequence of the device's newest event, which may lie beyond this page
 */
public record EventPage(List<DecodedEvent> events, long lastSequence) {}
