package org.keelrow.protocol.message;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Keyring;

/** What one party sends another. Any may be lost, repeated or late. */
public sealed interface Message extends Writable
    permits ChannelMessage, LeaseMessage, ContractMessage, CreditMessage {
  /** The version of these layouts, for the frames that carry them. */
  int FORMAT = 1;

  /** The height that it relies on. A party that is behind that height waits. */
  default long height() {
    return 0;
  }

  /** Roughly the memory that it takes, counted in plain messages. */
  default int weight() {
    return 1;
  }

  /**
   * Does the arithmetic of the signature checks that the receiver will make. Optional, and safe on
   * any thread before the message is delivered.
   */
  default void precheck(Hash network, Keyring keys, int from, int to) {}

  /** The digest that its receiver will probably sign in answer, which a host may work out ahead. */
  default @Nullable Hash toCountersign(Hash network, int to) {
    return null;
  }

  static Message read(In in) {
    int tag = in.u8();
    return switch (tag / 16) {
      case 0 -> ChannelMessage.read(tag, in);
      case 1 -> LeaseMessage.read(tag, in);
      case 2 -> ContractMessage.read(tag, in);
      case 3 -> CreditMessage.read(tag, in);
      default -> throw new Malformed("unknown message");
    };
  }
}
