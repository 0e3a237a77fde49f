package org.keelrow.protocol.store;

import org.jspecify.annotations.Nullable;

/** Sets a record, or with no value deletes it. */
public record Write(byte[] key, byte @Nullable [] value) {}
