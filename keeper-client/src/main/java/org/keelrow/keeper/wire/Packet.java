package org.keelrow.keeper.wire;

import java.util.List;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Fetch;
import org.keelrow.keeper.quorum.Message.NextPart;
import org.keelrow.keeper.quorum.Message.OverQuota;
import org.keelrow.keeper.quorum.Message.Pledge;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.Sent;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** One frame: a message about one node's log. */
public record Packet(Fingerprint node, Message message) implements Writable {
  /** Room for any message but those with entries or records. */
  public static final int MAX_BRIEF_BYTES = 8 << 10;

  private static final int FORMAT = 1;
  private static final int MAX_RUN_BYTES = 16 << 20;

  /** More than fit in a keeper's reply. A small entry takes far more heap than it has bytes. */
  private static final int MAX_ENTRIES = 1 << 16;

  private static final int MAX_FETCH_POSITIONS = 2;
  private static final int MAX_REASON = 400;
  private static final int MAX_PROOF = 4096;

  /** Reads a frame, or throws {@link Malformed}. */
  public static Packet decode(byte[] frame) {
    return In.decode(frame, in -> new Packet(readNode(in.format(FORMAT)), readMessage(in)));
  }

  public static Fingerprint readNode(In in) {
    return Fingerprint.of(in.raw(Fingerprint.BYTES));
  }

  public static Position readPosition(In in) {
    return new Position(in.count(), in.count());
  }

  public static Out put(Out out, Position position) {
    return out.count(position.epoch()).count(position.seq());
  }

  /** Reads a promise whose proof, if it has one, is the last thing in the input. */
  public static Promise readProof(In in, long epoch) {
    if (in.isDone()) {
      return Promise.unproven(epoch);
    }
    Blob proof = Blob.read(in, MAX_PROOF);
    Malformed.unless(proof.size() > 0, "a proof is empty");
    return new Promise(epoch, proof);
  }

  /** Comes last and may be absent, so that what has no proof reads as it did in release 0.4. */
  public static Out putProof(Out out, Promise promise) {
    return promise.proof().size() == 0 ? out : out.put(promise.proof());
  }

  public static Entry readEntry(In in) {
    Entry entry = new Entry(readPosition(in), in.count(), readRun(in));
    Malformed.unless(entry.epoch() >= entry.previous().epoch(), "an entry's epoch goes back");
    return entry;
  }

  public static Out put(Out out, Entry entry) {
    return put(out, entry.previous()).count(entry.epoch()).bytes(entry.writes());
  }

  private static List<Entry> readEntries(In in) {
    return in.list(MAX_ENTRIES, Packet::readEntry);
  }

  public static Out put(Out out, List<Entry> entries) {
    out.count(entries.size());
    entries.forEach(entry -> put(out, entry));
    return out;
  }

  @Override
  public void write(Out out) {
    out.u8(FORMAT).raw(node.bytes());
    switch (message) {
      case Fence fence ->
          putProof(out.u8(1).count(fence.round()).count(fence.promise().epoch()), fence.promise());
      case Append append -> {
        put(out.u8(2).count(append.round()).count(append.epoch()), append.adopted());
        put(out.count(append.oldest()).count(append.saved()), append.entries());
      }
      case State state -> {
        out.u8(3).count(state.round()).i64(state.view()).flag(state.counts());
        put(out.count(state.promise().epoch()), state.head()).signed(state.matched());
        putProof(out, state.promise());
      }
      // The short forms let keepers that know no pledges merge with these during an upgrade.
      case Probe probe -> {
        boolean plain = isPlain(probe);
        put(out.u8(plain ? 4 : 10).i64(probe.incarnation()), probe.head());
        if (!plain) {
          out.choice(probe.pledge()).i64(probe.view());
        }
      }
      case Summary summary -> {
        boolean plain = isPlain(summary);
        put(
            put(out.u8(plain ? 5 : 11).count(summary.promise().epoch()), summary.head()),
            summary.confirmed());
        if (!plain) {
          out.u8(summary.covers() ? 2 : summary.holdsPledge() ? 1 : 0)
              .flag(summary.waitsForThird())
              .i64(summary.view());
        }
        putProof(out, summary.promise());
      }
      case OverQuota notice -> out.u8(12).text(notice.reason());
      case Sent sent -> put(out.u8(13), sent.last());
      // No entry is sent in epoch 0. A node of release 0.5 reads this as a Sent, and ignores it.
      case Message.Room room -> put(out.u8(13), new Position(0, room.bytes()));
      case Fetch fetch -> {
        out.u8(6).count(fetch.after().size());
        fetch.after().forEach(position -> put(out, position));
      }
      case Entries next -> put(put(out.u8(7), next.head()).count(next.committed()), next.entries());
      case Copy copy ->
          put(out.u8(8), copy.position()).count(copy.part()).flag(copy.last()).bytes(copy.writes());
      case NextPart _ -> out.u8(9);
      case Message.LastEpoch asked -> out.u8(14).count(asked.origin());
    }
  }

  private static Message readMessage(In in) {
    return switch (in.u8()) {
      case 1 -> new Fence(in.count(), readProof(in, in.count()));
      case 2 ->
          new Append(
              in.count(), in.count(), readPosition(in), in.count(), in.count(), readEntries(in));
      case 3 -> readState(in);
      case 4 -> new Probe(in.i64(), readPosition(in), Pledge.KEEP, 0);
      case 5 -> readSummary(in, true);
      case 6 -> new Fetch(in.list(MAX_FETCH_POSITIONS, Packet::readPosition));
      case 7 -> new Entries(readPosition(in), in.count(), readEntries(in));
      case 8 -> new Copy(readPosition(in), in.id(), in.flag(), readRun(in));
      case 9 -> new NextPart();
      case 10 -> readLongProbe(in);
      case 11 -> readSummary(in, false);
      case 12 -> new OverQuota(in.text(MAX_REASON));
      case 13 -> {
        Position at = readPosition(in);
        yield at.epoch() == 0 ? new Message.Room(at.seq()) : new Sent(at);
      }
      case 14 -> new Message.LastEpoch(in.count());
      default -> throw new Malformed("unknown message");
    };
  }

  private static boolean isPlain(Probe probe) {
    return probe.pledge() == Pledge.KEEP && probe.view() == 0;
  }

  private static boolean isPlain(Summary summary) {
    return !summary.holdsPledge() && !summary.waitsForThird() && summary.view() == 0;
  }

  private static Probe readLongProbe(In in) {
    Probe probe = new Probe(in.i64(), readPosition(in), in.choice(Pledge.values()), in.i64());
    Malformed.unless(!isPlain(probe), "a probe is too long");
    return probe;
  }

  private static State readState(In in) {
    long round = in.count();
    long view = in.i64();
    boolean counts = in.flag();
    long epoch = in.count();
    Position head = readPosition(in);
    long matched = in.signed();
    return new State(round, view, counts, readProof(in, epoch), head, matched);
  }

  private static Summary readSummary(In in, boolean plain) {
    long epoch = in.count();
    Position head = readPosition(in);
    Position confirmed = readPosition(in);
    int pledge = plain ? 0 : in.u8();
    Malformed.unless(pledge <= 2, "an unknown pledge");
    boolean waitsForThird = !plain && in.flag();
    long view = plain ? 0 : in.i64();
    Summary summary =
        new Summary(
            readProof(in, epoch), head, confirmed, pledge > 0, pledge == 2, waitsForThird, view);
    Malformed.unless(isPlain(summary) == plain, "a summary is too long");
    return summary;
  }

  private static byte[] readRun(In in) {
    return Writes.checked(in.bytes(MAX_RUN_BYTES));
  }
}
