package org.gridmarket.gateway.openadr;

import java.time.Instant;

/** The fields that every OpenADR object has. A time that the markets do not record is the epoch. */
record Metadata(String id, String objectType, Instant createdDateTime, Instant modificationDateTime) {
    Metadata(String id, String objectType) {
        this(id, objectType, Instant.EPOCH, Instant.EPOCH);
    }
}
