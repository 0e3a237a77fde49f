package org.keelrow.ledger.archive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import org.keelrow.ledger.client.BlockHeader;
import org.keelrow.ledger.history.Attestation;
import org.keelrow.ledger.history.ChainHead;
import org.keelrow.ledger.history.Step;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Turns what happens to the ledger into the hash chain and the stream's bytes. It does no I/O, and
 * is part of the state that replicas snapshot and compare. Any thread may call.
 */
public final class Recording {
  private static final int FORMAT = 1;
  private static final int MAX_POSTING_BYTES = RecordFrames.MAX_BYTES - 64;
  private static final Cursor NO_POSTING = new Cursor(0, 0);

  /** Takes bytes of the stream, in order. */
  public interface Sink {
    void append(long offset, byte[] bytes);
  }

  /**
   * How far the history has come.
   *
   * @param begun the last block that is not in it
   * @param block the end of its last block, whose hash is {@code hash}
   * @param length of the stream
   */
  public record Tip(long begun, Cursor block, Hash hash, long length) {}

  private final Sink sink;
  private final long begun;

  /** At n, the offset of the last block whose height is a multiple of 2 to the n. */
  private final long[] blockEnds = new long[Long.SIZE];

  /** By account. */
  private final List<Cursor> lastPostings = new ArrayList<>();

  private ChainHead head;
  private long length;
  private long lastBlockEnd;
  private Out unsent = new Out();

  /** Begins the history, after the block of that head. */
  public Recording(ChainHead first, Sink sink) {
    this(first.height(), first, sink);
  }

  private Recording(long begun, ChainHead head, Sink sink) {
    this.begun = begun;
    this.head = head;
    this.sink = sink;
  }

  /** Goes on from what {@link #freeze} gave. */
  public static Recording read(In in, Sink sink) {
    var recording = new Recording(in.format(FORMAT).count(), ChainHead.read(in), sink);
    recording.length = in.count();
    recording.lastBlockEnd = in.count();
    Arrays.setAll(recording.blockEnds, _ -> in.count());
    recording.lastPostings.addAll(in.list(Integer.MAX_VALUE, Cursor::read));
    return recording;
  }

  public synchronized byte[] freeze() {
    Out out = new Out().u8(FORMAT).count(begun).put(head).count(length).count(lastBlockEnd);
    Arrays.stream(blockEnds).forEach(out::count);
    return out.list(lastPostings).toBytes();
  }

  public synchronized ChainHead head() {
    return head;
  }

  public synchronized Tip tip() {
    return new Tip(begun, new Cursor(head.height(), blockEnds[0]), head.hash(), length);
  }

  /** The stream's length just after the last block. */
  public synchronized long lastBlockEnd() {
    return lastBlockEnd;
  }

  /** Its height is 0 if the account has none. */
  public synchronized Cursor lastPosting(int account) {
    return account < lastPostings.size() ? lastPostings.get(account) : NO_POSTING;
  }

  /** Takes offers or an adoption. */
  public synchronized void add(Step step) {
    head = head.after(step);
    put(new Archived.Input(new Blob(step.encode())));
    send();
  }

  /** One that comes too late is left out, since that replica soon signs a later block. */
  public synchronized void add(int seat, Attestation signed) {
    if (head.hashAt(signed.height()) == null) {
      return;
    }
    if (!signed.certificate().equals(head.certificateOf(seat))) {
      add(new Step.Seating(seat, signed.certificate()));
    }
    add(new Step.Signing(seat, signed.height(), signed.signature()));
  }

  /** Takes the block that was just made, with its postings by account. */
  public synchronized BlockHeader endBlock(
      int ration,
      boolean packsHandOffs,
      long epochMs,
      Hash results,
      SortedMap<Integer, Posting> postings) {
    postings.forEach(this::post);
    BlockHeader header = head.next(ration, packsHandOffs, epochMs, results);
    head = head.after(header);
    List<Long> back = new ArrayList<>();
    for (int power = 0; power <= Long.numberOfTrailingZeros(head.height()); power++) {
      back.add(length - blockEnds[power]);
      blockEnds[power] = length;
    }
    var end =
        new Step.BlockEnd(head.height(), ration, packsHandOffs, epochMs, results, head.hash());
    put(new Archived.BlockEnd(end, back));
    lastBlockEnd = length;
    send();
    return header;
  }

  private void post(int account, Posting posting) {
    while (lastPostings.size() <= account) {
      lastPostings.add(NO_POSTING);
    }
    Cursor previous = lastPostings.set(account, new Cursor(posting.height(), length));
    var encoded = new Blob(posting.encode());
    put(new Archived.Posted(previous, encoded.size() > MAX_POSTING_BYTES ? Blob.EMPTY : encoded));
  }

  private void put(Archived record) {
    byte[] framed = RecordFrames.frame(length, record.encode());
    unsent.raw(framed);
    length += framed.length;
  }

  private void send() {
    sink.append(length - unsent.size(), unsent.toBytes());
    unsent = new Out();
  }
}
