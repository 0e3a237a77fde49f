package org.keelrow.protocol.message;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Keyring;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Withdrawal;

/** Between the two parties of a channel. */
public sealed interface ChannelMessage extends Message {
  int channel();

  static ChannelMessage read(int tag, In in) {
    return switch (tag) {
      case 1 -> new Propose(in.count(), Proposal.read(in, ChannelVersion::read, Change::read));
      case 2 ->
          new Accept(
              ChannelVersion.read(in),
              Signature.read(in),
              in.list(Proposal.MAX_CHANGES, Signature::read),
              in.list(Proposal.MAX_CHANGES, Hash::read));
      case 3 -> new Refuse(in.id(), in.count(), Objection.readAll(in));
      case 4 -> new Withdraw(in.count(), Withdrawal.read(in), Signature.read(in));
      case 5 -> new Ping(in.id(), in.flag());
      default -> throw new Malformed("unknown channel message");
    };
  }

  /** A signed next version. */
  record Propose(long height, Proposal<ChannelVersion, Change> proposal) implements ChannelMessage {
    @Override
    public int weight() {
      return 1 + proposal.changes().size() / 4;
    }

    @Override
    public int channel() {
      return proposal.version().channel();
    }

    @Override
    public Hash toCountersign(Hash network, int to) {
      return proposal.version().digest(network);
    }

    @Override
    public void precheck(Hash network, Keyring keys, int from, int to) {
      proposal.signature().isBy(keys.keyOf(from), proposal.version().digest(network));
      for (Change change : proposal.changes()) {
        if (change.removal() != null) {
          change
              .removal()
              .isBy(keys.keyOf(from), SignedLease.removalDigest(network, change.lease()));
        }
      }
    }

    @Override
    public void write(Out out) {
      out.u8(1).count(height).put(proposal);
    }
  }

  /**
   * The second signature, and one for each removal that the proposer signed.
   *
   * @param closed the leases of those removals, or none. It only lets spare threads check them.
   */
  record Accept(
      ChannelVersion version, Signature signature, List<Signature> removals, List<Hash> closed)
      implements ChannelMessage {
    public Accept(ChannelVersion version, Signature signature, List<Signature> removals) {
      this(version, signature, removals, List.of());
    }

    @Override
    public int weight() {
      return 1 + removals.size() / 4;
    }

    @Override
    public int channel() {
      return version.channel();
    }

    @Override
    public void precheck(Hash network, Keyring keys, int from, int to) {
      signature.isBy(keys.keyOf(from), version.digest(network));
      for (int i = 0; i < Math.min(removals.size(), closed.size()); i++) {
        removals.get(i).isBy(keys.keyOf(from), SignedLease.removalDigest(network, closed.get(i)));
      }
    }

    @Override
    public void write(Out out) {
      out.u8(2).put(version).put(signature).list(removals).list(closed);
    }
  }

  /** The sender will never sign this version. */
  record Refuse(int channel, long number, List<Objection> objections) implements ChannelMessage {
    @Override
    public int weight() {
      return 1 + objections.size() / 4;
    }

    @Override
    public void write(Out out) {
      out.u8(3).count(channel).count(number).list(objections);
    }
  }

  /** A signature on a withdrawal: the withdrawer's request, or its neighbour's consent. */
  record Withdraw(long height, Withdrawal withdrawal, Signature signature)
      implements ChannelMessage {
    @Override
    public int channel() {
      return withdrawal.channel();
    }

    @Override
    public void write(Out out) {
      out.u8(4).count(height).put(withdrawal).put(signature);
    }
  }

  /** Finds out which neighbour is silent, so that the party next to it hands off first. */
  record Ping(int channel, boolean wantsReply) implements ChannelMessage {
    @Override
    public void write(Out out) {
      out.u8(5).count(channel).flag(wantsReply);
    }
  }
}
