package org.keelrow.ledger.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.history.Attestation;
import org.keelrow.ledger.history.Attestor;
import org.keelrow.ledger.history.ChainHead;
import org.keelrow.ledger.history.Step;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.PostingsPage;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.net.Identity;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;

/** Times the archive alone. It runs only when named: {@code -Dtest=ArchiveBench}. */
class ArchiveBench {
  private static final int BLOCKS = Integer.getInteger("blocks", 1_000_000);
  private static final int FULL_BLOCKS = 50;

  private final Attestor attestor = new Attestor(Hash.ZERO, Identity.generate());
  private final Attestation signed = attestor.sign(0, Hash.ZERO, Hash.ZERO);

  @Test
  void run(@TempDir Path folder) throws Exception {
    Recording history;
    try (Archive archive = open(folder)) {
      history = new Recording(ChainHead.first(Hash.ZERO, 0), archive);
      time("an empty block", archive, history, BLOCKS, () -> block(history, 0, 0));
      time("a block with one payment", archive, history, BLOCKS / 10, () -> block(history, 0, 1));
      time("a full block", archive, history, FULL_BLOCKS, () -> block(history, 300, 3000));
    }
    long started = System.nanoTime();
    try (Archive archive = open(folder)) {
      archive.skipTo(history.tip());
      System.out.printf("opened %d MB in %d us%n", archive.length() >> 20, microsSince(started));
      started = System.nanoTime();
      int postings = 0;
      for (Cursor at = history.lastPosting(0); at != null; ) {
        PostingsPage page =
            archive.postings(List.of(new After(0, 0)), List.of(at), _ -> List.of()).get();
        postings += page.accounts().getFirst().size();
        at = page.rest();
      }
      System.out.printf("read %d postings in %d us%n", postings, microsSince(started));
    }
  }

  private Archive open(Path folder) throws IOException {
    return new Archive(
        folder.resolve("archive"), Archive.Settings.keeping(null), new NoPeers(), attestor);
  }

  private void block(Recording history, int places, int accounts) {
    long height = history.head().height();
    for (int seat = 0; seat < 3; seat++) {
      history.add(seat, new Attestation(height, signed.certificate(), signed.signature()));
    }
    for (int place = 0; place < places; place += 30) {
      history.add(
          new Step.Offers(Collections.nCopies(30, new Blob(new byte[Params.MAX_TX_BYTES]))));
    }
    SortedMap<Integer, Posting> postings = new TreeMap<>();
    for (int id = 0; id < accounts; id++) {
      var balance = new Status.Balance(id, 1_000_000_000, 0, 0, 0, 0);
      postings.put(id, new Posting(height + 1, balance, List.of(), List.of()));
    }
    history.endBlock(1000, true, System.currentTimeMillis(), Hash.ZERO, postings);
  }

  /** Full blocks are each given time to reach the disk, as they are on a ledger. */
  private static void time(
      String what, Archive archive, Recording history, int blocks, Runnable block)
      throws IOException {
    long from = history.tip().length();
    long nanos = 0;
    for (int i = 0; i < blocks; i++) {
      long started = System.nanoTime();
      block.run();
      nanos += System.nanoTime() - started;
      if (history.tip().length() - archive.length() > 4 << 20) {
        archive.save(history.tip());
      }
    }
    archive.save(history.tip());
    System.gc();
    System.out.printf(
        "%s: %d bytes and %d us of the ledger's thread, and then %d kB of heap%n",
        what,
        (archive.length() - from) / blocks,
        nanos / 1000 / blocks,
        (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 10);
  }

  private static long microsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1000;
  }
}
