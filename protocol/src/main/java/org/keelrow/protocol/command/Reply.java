package org.keelrow.protocol.command;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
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
   * @param applied only for an agreed operation that needed no new lease, such as an unwind
   * @param started only for the approval of a proposal: how the request that it started stands
   */
  record Done(
      Hash subject,
      long number,
      @Nullable ContractVersion version,
      @Nullable Applied applied,
      @Nullable Reply started)
      implements Reply {
    public Done(
        Hash subject, long number, @Nullable ContractVersion version, @Nullable Applied applied) {
      this(subject, number, version, applied, null);
    }

    public Done(Hash subject, long number, @Nullable ContractVersion version) {
      this(subject, number, version, null);
    }

    public Done having(Reply started) {
      return new Done(subject, number, version, applied, started);
    }

    public static Done with(long number) {
      return new Done(Hash.ZERO, number, null);
    }
  }

  /**
   * What an operation met, from which its result tells what it paid and what it left locked.
   *
   * @param before the contract's state
   * @param stakes those of the lease that went on backing the contract
   */
  record Applied(Blob before, Blob operation, Amounts stakes) implements Writable {
    public static Applied read(In in) {
      return new Applied(
          Blob.read(in, Integer.MAX_VALUE), Blob.read(in, Integer.MAX_VALUE), Amounts.read(in));
    }

    @Override
    public void write(Out out) {
      out.put(before).put(operation).put(stakes);
    }
  }

  /**
   * It has not happened, and will not unless it is asked for again under a new id. A transient code
   * speaks only for this try.
   *
   * @param retryAfterMs if above 0, this try never reached the party, and the next should wait
   */
  record Failed(Refusal code, String detail, long retryAfterMs) implements Reply {
    public Failed(Refusal code, String detail) {
      this(code, detail, 0);
    }

    public static Failed untaken(String detail, long retryAfterMs) {
      return new Failed(Refusal.OVERLOADED, detail, retryAfterMs);
    }

    public static Failed of(Refused refused) {
      return new Failed(refused.code(), refused.detail());
    }
  }

  /** It goes on. Repeat the command with the same request id to hear how it ends. */
  record Pending(String waitingFor) implements Reply {
    public static final Pending APPROVAL = new Pending("the other end's approval");
  }
}
