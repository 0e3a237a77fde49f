package org.keelrow.ledger.proof;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.archive.SavedState;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.cold.SegmentSource;
import org.keelrow.ledger.history.Attestation;
import org.keelrow.ledger.history.Step;
import org.keelrow.ledger.proof.ExportFile.Part;
import org.keelrow.ledger.wire.ArchiveQuery;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Image;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Writes out part of the ledger's history, through whichever replicas work. */
public record Exporter(LedgerClient ledger, List<Endpoint> replicas, Genesis genesis) {
  private static final int PIECE_BYTES = 1 << 20;
  private static final Duration WAIT_FOR_SIGNATURES = Duration.ofSeconds(15);

  /** The blocks that were written. */
  public record Range(long first, long last) {}

  private record Page(List<Blob> records, long next) {}

  /**
   * Starts at the last state that the replicas kept before the first block that is wanted.
   *
   * @param from absent for the archive's first block
   * @param to absent for the ledger's last
   * @throws Refused if the replicas do not have those blocks, or cannot give them now
   */
  public Range write(@Nullable Long from, @Nullable Long to, OutputStream out) throws IOException {
    long height = await(ledger.height());
    long last = to == null ? height : to;
    Refusal.NOT_FOUND.unless(
        last <= height && (from == null || from <= height), "the ledger's last block is " + height);
    var query = new ArchiveQuery.StateBefore(from == null ? 0 : from);
    SavedState state = await(ledger.askArchive(query, SavedState::read));
    Refusal.NOT_FOUND.unless(
        state.height() < last, "the archive begins at block " + (state.height() + 1));

    var file = new ExportFile.Writer(out);
    file.add(Part.MANIFEST, manifest(state, last).encode());
    byte[] whole = genesis.encode();
    for (int at = 0; at < whole.length; at += PIECE_BYTES) {
      file.add(
          Part.GENESIS, Arrays.copyOfRange(whole, at, Math.min(whole.length, at + PIECE_BYTES)));
    }
    for (Hash segment : copyState(state, file)) {
      copySegment(segment, file);
    }
    copySteps(state.offset(), last, file);
    return new Range(state.height() + 1, last);
  }

  /** Gets the signatures of all replicas that answer, which must be a majority. */
  private Manifest manifest(SavedState state, long last) {
    record Signed(Hash block, Attestation attestation) {}
    var query = new ArchiveQuery.Attest(state.segment(), state.hash(), last);
    long started = System.nanoTime();
    do {
      List<CompletableFuture<Optional<Signed>>> replies =
          IntStream.range(0, replicas.size())
              .mapToObj(
                  seat ->
                      ledger.askArchive(
                          seat, query, in -> new Signed(Hash.read(in), Attestation.read(in))))
              .toList();
      Map<Hash, List<Attestation>> byBlock =
          replies.stream()
              .flatMap(reply -> reply.join().stream())
              .collect(
                  Collectors.groupingBy(
                      Signed::block, Collectors.mapping(Signed::attestation, Collectors.toList())));
      for (Map.Entry<Hash, List<Attestation>> signed : byBlock.entrySet()) {
        if (signed.getValue().size() > replicas.size() / 2) {
          return new Manifest(
              new Attestation.Claim(genesis.network().id(), last, signed.getKey(), state.hash()),
              replicas.stream()
                  .map(each -> In.decode(each.fingerprint().bytes(), Hash::read))
                  .toList(),
              signed.getValue());
        }
      }
    } while (System.nanoTime() - started < WAIT_FOR_SIGNATURES.toNanos());
    throw Refusal.NOT_READY.because("no majority of the replicas has signed block " + last);
  }

  /** Returns the segments of finished records that the state lists. */
  private List<Hash> copyState(SavedState state, ExportFile.Writer file) throws IOException {
    List<Hash> segments = new ArrayList<>();
    boolean isHead = true;
    for (long at = SavedState.BODY; at < state.bytes(); ) {
      Page page = await(ask(new ArchiveQuery.StateRecords(state.segment(), state.hash(), at)));
      for (Blob record : page.records) {
        file.add(Part.STATE, record.bytes());
        segments.addAll(isHead ? List.of() : Image.segmentsIn(record.bytes()));
        isHead = false;
      }
      at = page.next;
    }
    return segments;
  }

  private void copySegment(Hash segment, ExportFile.Writer file) throws IOException {
    byte[] piece;
    int at = 0;
    do {
      var query = new ArchiveQuery.Finished(segment, at);
      piece = await(ledger.askArchive(query, in -> in.bytes(SegmentSource.PIECE_BYTES)));
      file.add(Part.FINISHED, piece);
      at += piece.length;
    } while (piece.length == SegmentSource.PIECE_BYTES);
  }

  private void copySteps(long offset, long last, ExportFile.Writer file) throws IOException {
    for (long at = offset; ; ) {
      Page page = await(ask(new ArchiveQuery.Steps(at)));
      for (Blob step : page.records) {
        file.add(Part.STEP, step.bytes());
        if (In.decode(step.bytes(), Step::read) instanceof Step.BlockEnd end
            && end.height() == last) {
          return;
        }
      }
      at = page.next;
    }
  }

  private CompletableFuture<Page> ask(ArchiveQuery query) {
    return ledger.askArchive(
        query,
        in ->
            new Page(
                in.list(Integer.MAX_VALUE, each -> Blob.read(each, RecordFrames.MAX_BYTES)),
                in.count()));
  }

  private static <T> T await(CompletableFuture<T> reply) {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Refused why ? why : e;
    }
  }
}
