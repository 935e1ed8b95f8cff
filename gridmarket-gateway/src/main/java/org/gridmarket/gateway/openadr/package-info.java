/**
 * A read-only subset of an OpenADR 3.1 server (a VTN). It stores nothing: a VEN is a token, a resource is a device, and
 * an event is a feeder's quote or a device's firm schedule.
 */
package org.gridmarket.gateway.openadr;
