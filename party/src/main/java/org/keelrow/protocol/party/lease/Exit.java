package org.keelrow.protocol.party.lease;

import java.util.OptionalLong;

/**
 * Whether a party means to hand a lease off. A claim on a channel, or a near deadline, also ends
 * it.
 */
sealed interface Exit {
  record None() implements Exit {
    static final None NOW = new None();
  }

  /** A renewal or a close has failed, so the lease has a slot for its hand-off. */
  record Scheduled(long since) implements Exit {
    @Override
    public OptionalLong failedAt() {
      return OptionalLong.of(since);
    }
  }

  /** It is to be handed off as soon as it can be, or its pot judged. This party signs no more. */
  record Due(long at, OptionalLong failedAt) implements Exit {}

  static Exit of(OptionalLong failedAt, OptionalLong dueAt) {
    if (dueAt.isPresent()) {
      return new Due(dueAt.getAsLong(), failedAt);
    }
    return failedAt.isPresent() ? new Scheduled(failedAt.getAsLong()) : None.NOW;
  }

  default OptionalLong failedAt() {
    return OptionalLong.empty();
  }

  default OptionalLong dueAt() {
    return this instanceof Due due ? OptionalLong.of(due.at()) : OptionalLong.empty();
  }
}
