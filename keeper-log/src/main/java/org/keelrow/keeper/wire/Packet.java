package org.keelrow.keeper.wire;

import java.util.List;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Fetch;
import org.keelrow.keeper.quorum.Message.NextPart;
import org.keelrow.keeper.quorum.Message.OverQuota;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.Report;
import org.keelrow.keeper.quorum.Message.Resign;
import org.keelrow.keeper.quorum.Message.Room;
import org.keelrow.keeper.quorum.Message.StandbySeen;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.quorum.Message.Watch;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * One frame: a message about one node's log.
 *
 * @param node the fingerprint of the log's key
 */
public record Packet(Fingerprint node, Message message) implements Writable {
  /** Room for a {@link Summary} with the longest lists and proof that a node can sign. */
  public static final int MAX_SUMMARY_BYTES = 20 << 10;

  /** Room for a part of a reply, and then the longest entry or record. */
  public static final int MAX_REPLY_BYTES = 17 << 20;

  /** Room for any other message to a node but those with entries or records. */
  public static final int MAX_BRIEF_BYTES = 8 << 10;

  private static final int FORMAT = 2;
  private static final int MAX_RUN_BYTES = 16 << 20;

  /** More than fit in a keeper's reply. A small entry takes far more heap than it has bytes. */
  private static final int MAX_ENTRIES = 1 << 16;

  /** Keepers of release 0.7 took entries up to this number, and may hold them. */
  private static final long LAST_SEQ = (1L << 62) + 1;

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
    return new Position(in.count(), in.upTo(LAST_SEQ));
  }

  public static Out put(Out out, Position position) {
    return out.count(position.epoch()).upTo(position.seq(), LAST_SEQ);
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

  /**
   * For a disk. It comes last and may be absent, so that what has no proof reads as it did in
   * release 0.4.
   */
  public static Out putProof(Out out, Promise promise) {
    return promise.proof().size() == 0 ? out : out.put(promise.proof());
  }

  public static Entry readEntry(In in) {
    Entry entry = new Entry(readPosition(in), in.count(), readRun(in));
    Malformed.unless(entry.epoch() >= entry.previous().epoch(), "an entry's epoch goes back");
    Malformed.unless(entry.seq() <= LAST_SEQ, "an entry's number is too high");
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
          Membership.putList(put(out.u8(1).count(fence.stamp()), fence.promise()), fence.keepers());
      case Append append -> {
        put(out.u8(2).count(append.stamp()).count(append.epoch()), append.adopted());
        out.count(append.oldest()).count(append.saved()).flag(append.reinstate());
        put(out, append.entries());
      }
      case State state -> {
        out.u8(3).count(state.stamp()).i64(state.session()).choice(state.status());
        put(put(out, state.promise()), state.head())
            .signed(state.matched())
            .flag(state.filesAside());
      }
      case Probe probe -> out.u8(4).i64(probe.incarnation());
      case Summary summary -> {
        put(out.u8(5).i64(summary.incarnation()).choice(summary.status()), summary.promise());
        put(out, summary.head())
            .put(summary.members())
            .flag(summary.filesAside())
            .flag(summary.damaged());
      }
      case Fetch fetch -> {
        out.u8(6).count(fetch.after().size());
        fetch.after().forEach(position -> put(out, position));
      }
      case Entries next -> put(put(out.u8(7), next.head()).count(next.committed()), next.entries());
      case Copy copy ->
          put(out.u8(8), copy.position()).count(copy.part()).flag(copy.last()).bytes(copy.writes());
      case NextPart _ -> out.u8(9);
      case OverQuota notice -> out.u8(10).text(notice.reason());
      case Room room -> out.u8(11).count(room.bytes()).count(room.held());
      case Watch watch -> out.u8(20).i64(watch.at()).flag(watch.ready());
      case Report report -> {
        put(out.u8(21).i64(report.askedAt()).choice(report.status()), report.promise());
        put(out, report.head())
            .count(report.silentTicks())
            .flag(report.heard())
            .flag(report.resigned());
      }
      case Resign resign -> out.u8(22).count(resign.epoch());
      case StandbySeen seen -> out.u8(23).flag(seen.ready());
    }
  }

  private static Message readMessage(In in) {
    return switch (in.u8()) {
      case 1 -> new Fence(in.count(), readPromise(in), Membership.readList(in));
      case 2 ->
          new Append(
              in.count(),
              in.count(),
              readPosition(in),
              in.count(),
              in.count(),
              in.flag(),
              readEntries(in));
      case 3 ->
          new State(
              in.count(),
              in.i64(),
              in.choice(Status.values()),
              readPromise(in),
              readPosition(in),
              in.signed(),
              in.flag());
      case 4 -> new Probe(in.i64());
      case 5 ->
          new Summary(
              in.i64(),
              in.choice(Status.values()),
              readPromise(in),
              readPosition(in),
              Membership.read(in),
              in.flag(),
              in.flag());
      case 6 -> new Fetch(in.list(MAX_FETCH_POSITIONS, Packet::readPosition));
      case 7 -> new Entries(readPosition(in), in.count(), readEntries(in));
      case 8 -> new Copy(readPosition(in), in.id(), in.flag(), readRun(in));
      case 9 -> new NextPart();
      case 10 -> new OverQuota(in.text(MAX_REASON));
      case 11 -> new Room(in.count(), in.count());
      case 20 -> new Watch(in.i64(), in.flag());
      case 21 ->
          new Report(
              in.i64(),
              in.choice(Status.values()),
              readPromise(in),
              readPosition(in),
              in.count(),
              in.flag(),
              in.flag());
      case 22 -> new Resign(in.count());
      case 23 -> new StandbySeen(in.flag());
      default -> throw new Malformed("unknown message");
    };
  }

  private static Out put(Out out, Promise promise) {
    return out.count(promise.epoch()).put(promise.proof());
  }

  private static Promise readPromise(In in) {
    return new Promise(in.count(), Blob.read(in, MAX_PROOF));
  }

  private static byte[] readRun(In in) {
    return Writes.checked(in.bytes(MAX_RUN_BYTES));
  }
}
