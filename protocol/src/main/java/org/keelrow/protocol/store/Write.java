package org.keelrow.protocol.store;

import org.jspecify.annotations.Nullable;

/**
 * Sets a record, or with no value deletes it.
 *
 * @param passing whether its writer expects to replace it within moments. That changes only how it
 *     is saved.
 */
public record Write(byte[] key, byte @Nullable [] value, boolean passing) {
  public Write(byte[] key, byte @Nullable [] value) {
    this(key, value, false);
  }
}
