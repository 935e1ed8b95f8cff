/**
 * Codecs between the core's types and the protobuf schema.
 *
 * <p>Command batches and device events are read and written directly on bytes, because they are on the order path. All
 * other messages go through the generated classes. A decoder throws {@link org.gridmarket.core.InvalidInputException}
 * for a message that is malformed or out of range.
 */
package org.gridmarket.protocol;
