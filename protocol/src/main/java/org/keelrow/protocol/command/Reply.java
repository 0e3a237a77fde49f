package org.keelrow.protocol.command;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** The answer to a command. */
public sealed interface Reply permits Reply.Done, Reply.Failed, Reply.Pending, Summary {
  /**
   * It has happened, and is saved.
   *
   * @param subject the contract or lease, or zero
   * @param number the contract version, the channel, the account or the height, by command
   * @param version the contract version that it is in, unless a later one has replaced that
   */
  record Done(Hash subject, long number, @Nullable ContractVersion version) implements Reply {
    public static Done with(long number) {
      return new Done(Hash.ZERO, number, null);
    }
  }

  /** It has not happened, and will not unless it is asked for again under a new id. */
  record Failed(Refusal code, String detail) implements Reply {
    public static Failed of(Refused refused) {
      return new Failed(refused.code(), refused.detail());
    }
  }

  /** It goes on. Repeat the command with the same request id to hear how it ends. */
  record Pending(String waitingFor) implements Reply {
    public static final Pending APPROVAL = new Pending("the other end's approval");
  }
}
