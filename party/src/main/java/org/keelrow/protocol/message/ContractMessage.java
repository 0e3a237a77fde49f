package org.keelrow.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Keyring;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.rules.Refusal;

/** Between the two ends of a contract. */
public sealed interface ContractMessage extends Message {
  Hash contract();

  static ContractMessage read(int tag, In in) {
    return switch (tag) {
      case 32 -> new Propose(in.count(), Proposal.read(in, ContractVersion::read, Step::read));
      case 33 -> new Accept(ContractVersion.read(in), Signature.read(in));
      case 34 -> new Refuse(Hash.read(in), in.count(), Objection.readAll(in));
      case 35 ->
          new Request(ContractTerms.read(in), in.text(Command.Open.MAX_REFERENCE), Ask.read(in));
      case 36 -> new Grant(Hash.read(in), in.i64());
      case 37 -> new Deny(Hash.read(in), Side.read(in), in.i64(), Refusal.read(in));
      case 38 -> new Thawing(in.count(), Thaw.read(in), Signature.read(in));
      case 39 -> new Draft(ContractVersion.read(in), in.list(Proposal.MAX_CHANGES, Step::read));
      case 40 -> new Countersign(ContractVersion.read(in), Signature.read(in));
      case 41 -> new Reminder(Cosigned.read(in, ContractVersion::read));
      case 44 -> new Ping(Hash.read(in), in.flag());
      case 47 -> new Deny(Hash.read(in), Side.read(in), in.i64(), Refusal.read(in), readReason(in));
      default -> throw new Malformed("unknown contract message");
    };
  }

  private static String readReason(In in) {
    String reason = in.text(Command.Decide.MAX_REASON);
    Malformed.unless(!reason.isEmpty(), "an empty reason");
    return reason;
  }

  /** A signed next version. */
  record Propose(long height, Proposal<ContractVersion, Step> proposal) implements ContractMessage {
    @Override
    public int weight() {
      return 1 + proposal.changes().size() / 4;
    }

    @Override
    public Hash contract() {
      return proposal.version().contract();
    }

    @Override
    public @Nullable Hash toCountersign(Hash network, int to) {
      return proposal.version().joint() ? null : proposal.version().digest(network);
    }

    @Override
    public void precheck(Hash network, Keyring keys, int from, int to) {
      proposal.signature().isBy(keys.keyOf(from), proposal.version().digest(network));
    }

    @Override
    public void write(Out out) {
      out.u8(32).count(height).put(proposal);
    }
  }

  /** The second signature. */
  record Accept(ContractVersion version, Signature signature) implements ContractMessage {
    @Override
    public Hash contract() {
      return version.contract();
    }

    @Override
    public void precheck(Hash network, Keyring keys, int from, int to) {
      if (!version.joint()) {
        signature.isBy(keys.keyOf(from), version.digest(network));
      }
    }

    @Override
    public void write(Out out) {
      out.u8(33).put(version).put(signature);
    }
  }

  /**
   * A joint version whose signature will follow, so that the receiver can save its own meanwhile.
   */
  record Draft(ContractVersion version, List<Step> steps) implements ContractMessage {
    @Override
    public int weight() {
      return 1 + steps.size() / 4;
    }

    @Override
    public Hash contract() {
      return version.contract();
    }

    @Override
    public void write(Out out) {
      out.u8(39).put(version).list(steps);
    }
  }

  /** The second signature on a joint version. Its sender has yet to save that complete. */
  record Countersign(ContractVersion version, Signature signature) implements ContractMessage {
    @Override
    public Hash contract() {
      return version.contract();
    }

    @Override
    public void precheck(Hash network, Keyring keys, int from, int to) {
      signature.isBy(keys.keyOf(from), version.digest(network));
    }

    @Override
    public void write(Out out) {
      out.u8(40).put(version).put(signature);
    }
  }

  /** A joint version that the receiver has countersigned, for it to save and accept. */
  record Reminder(Cosigned<ContractVersion> version) implements ContractMessage {
    @Override
    public Hash contract() {
      return version.body().contract();
    }

    @Override
    public void write(Out out) {
      out.u8(41).put(version);
    }
  }

  /** The sender will never sign this version. */
  record Refuse(Hash contract, long number, List<Objection> objections) implements ContractMessage {
    @Override
    public int weight() {
      return 1 + objections.size() / 4;
    }

    @Override
    public void write(Out out) {
      out.u8(34).put(contract).count(number).list(objections);
    }
  }

  /** Asks for approval of a step. The first one invites the second end to the contract. */
  record Request(ContractTerms terms, String reference, Ask ask) implements ContractMessage {
    @Override
    public Hash contract() {
      return terms.address();
    }

    @Override
    public void write(Out out) {
      out.u8(35).put(terms).text(reference).put(ask);
    }
  }

  /** Asks whether the other end is there before a payment is signed, or says that this one is. */
  record Ping(Hash contract, boolean wantsReply) implements ContractMessage {
    @Override
    public void write(Out out) {
      out.u8(44).put(contract).flag(wantsReply);
    }
  }

  /** One end's signature on a thaw, for the other to add its own and send it to the ledger. */
  record Thawing(long height, Thaw thaw, Signature signature) implements ContractMessage {
    @Override
    public Hash contract() {
      return thaw.contract();
    }

    @Override
    public void write(Out out) {
      out.u8(38).count(height).put(thaw).put(signature);
    }
  }

  /** Approves the receiver's ask. */
  record Grant(Hash contract, long id) implements ContractMessage {
    @Override
    public void write(Out out) {
      out.u8(36).put(contract).i64(id);
    }
  }

  /** Ends the ask of either end or, with NEEDS_APPROVAL, says that it waits for a person. */
  record Deny(Hash contract, Side by, long id, Refusal code, String reason)
      implements ContractMessage {
    public Deny(Hash contract, Side by, long id, Refusal code) {
      this(contract, by, id, code, "");
    }

    @Override
    public void write(Out out) {
      out.u8(reason.isEmpty() ? 37 : 47).put(contract).choice(by).i64(id).choice(code);
      if (!reason.isEmpty()) {
        out.text(reason);
      }
    }
  }
}
