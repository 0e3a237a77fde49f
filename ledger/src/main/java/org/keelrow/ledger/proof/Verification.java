package org.keelrow.ledger.proof;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.cold.DiskColdStore;
import org.keelrow.ledger.cold.SegmentSource;
import org.keelrow.ledger.history.Attestation;
import org.keelrow.ledger.history.ChainHead;
import org.keelrow.ledger.proof.ExportFile.Part;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Image;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.ledger.UnsupportedEdition;
import org.keelrow.protocol.rules.RuleBook;

/** Checks one export from its start to its end, with no network. */
public final class Verification {
  /**
   * What its user knows from elsewhere than the file.
   *
   * @param earlier the replicas that the ledger had before each change of them
   */
  public record Trust(Hash network, List<Fingerprint> replicas, List<List<Fingerprint>> earlier) {
    public Trust(Hash network, List<Fingerprint> replicas) {
      this(network, replicas, List.of());
    }
  }

  /**
   * What a sound export holds.
   *
   * @param first 1 if it starts from the genesis, and otherwise from a state that the signers kept
   * @param signers those of the trusted replicas that signed its last block
   */
  public record Report(
      Trust trust, long first, long last, Hash hash, long submissions, List<Fingerprint> signers) {}

  private static final int MOST_SEGMENT_BYTES = 64 << 20;

  private final ExportFile.Reader file;
  private final RuleBook rules;
  private final SignatureChecks signatures;
  private final DiskColdStore cold;

  private Verification(
      ExportFile.Reader file, RuleBook rules, SignatureChecks signatures, DiskColdStore cold) {
    this.cold = cold;
    this.file = file;
    this.rules = rules;
    this.signatures = signatures;
  }

  /**
   * @param trust absent to go by the network and the replicas that the file itself names
   * @throws WrongExport for the earliest fault
   */
  public static Report of(
      InputStream export, @Nullable Trust trust, RuleBook rules, List<Witness> witnesses)
      throws WrongExport {
    var signatures = new SignatureChecks(Ed25519.SCHEME);
    Report report = null;
    Path scratch = scratchFolder();
    try (signatures;
        var cold = new DiskColdStore(scratch, List::of)) {
      report =
          new Verification(new ExportFile.Reader(export), rules, signatures, cold)
              .run(trust, witnesses);
    } catch (IOException | Malformed e) {
      signatures.fail(
          new WrongExport("The file is damaged, or is no export: " + e.getMessage() + "."));
    } catch (UnsupportedEdition e) {
      signatures.fail(
          WrongExport.withUnknownRules("It cannot be replayed, since " + e.getMessage() + "."));
    } catch (WrongExport e) {
      signatures.fail(e);
    } finally {
      PlainFiles.deleteTree(scratch);
    }
    WrongExport first = signatures.fault();
    if (first != null) {
      throw first;
    }
    return requireNonNull(report);
  }

  private static Path scratchFolder() {
    try {
      return Files.createTempDirectory("keelrow-verify");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot make a temporary folder: " + e.getMessage(), e);
    }
  }

  private Report run(@Nullable Trust given, List<Witness> witnesses)
      throws IOException, WrongExport {
    Manifest manifest = In.decode(required(Part.MANIFEST), Manifest::read);
    Attestation.Claim claim = manifest.claim();
    Trust trust = given == null ? ownTrust(manifest) : ofItsDay(manifest, given);
    List<Fingerprint> signers = signers(manifest, trust);
    Replay replay = start(genesis(claim.network()), claim.state(), witnesses);
    long first = replay.head().height() + 1;
    replayTo(claim.height(), replay);
    if (!replay.head().hash().equals(claim.block())) {
      throw WrongExport.between(
          Math.min(claim.height(), Math.max(first, replay.lastSignedBy(trust.replicas) + 1)),
          claim.height(),
          "the replicas signed another block " + claim.height());
    }
    if (!file.isAtEnd()) {
      throw new WrongExport(
          claim.height() + 1,
          "The file has other data after its last block, " + claim.height() + ".");
    }
    return new Report(trust, first, claim.height(), claim.block(), replay.submissions(), signers);
  }

  private static Trust ownTrust(Manifest manifest) {
    return new Trust(
        manifest.claim().network(),
        manifest.replicas().stream().map(each -> Fingerprint.of(each.encode())).toList());
  }

  /**
   * An export from before a change may lack a majority of today's replicas. One of its own day will
   * do, but never replicas that have all left, since their keys may be in any hands.
   */
  private static Trust ofItsDay(Manifest manifest, Trust given) {
    return Stream.concat(Stream.of(given.replicas), given.earlier.stream())
        .filter(
            replicas -> {
              List<Fingerprint> signers = signersAmong(replicas, manifest);
              return signers.size() > replicas.size() / 2
                  && !Collections.disjoint(signers, given.replicas);
            })
        .map(replicas -> new Trust(given.network, replicas))
        .findFirst()
        .orElse(given);
  }

  private static List<Fingerprint> signersAmong(List<Fingerprint> replicas, Manifest manifest) {
    return manifest.signatures().stream()
        .filter(each -> replicas.contains(each.signer()) && each.isOf(manifest.claim()))
        .map(Attestation::signer)
        .distinct()
        .toList();
  }

  private static List<Fingerprint> signers(Manifest manifest, Trust trust) throws WrongExport {
    if (!manifest.claim().network().equals(trust.network)) {
      throw new WrongExport(
          "It is of the network %s, and not of %s."
              .formatted(manifest.claim().network(), trust.network));
    }
    List<Fingerprint> signers = signersAmong(trust.replicas, manifest);
    if (signers.size() <= trust.replicas.size() / 2) {
      throw new WrongExport(
          "It has good signatures of %d of the %d replicas, which is no majority."
              .formatted(signers.size(), trust.replicas.size()));
    }
    return signers;
  }

  private Genesis genesis(Hash network) throws IOException, WrongExport {
    Out whole = new Out();
    for (byte[] piece = file.next(Part.GENESIS); piece != null; piece = file.next(Part.GENESIS)) {
      whole.raw(piece);
    }
    Genesis genesis = In.decode(whole.toBytes(), Genesis::read);
    if (!genesis.network().id().equals(network)) {
      throw new WrongExport("Its genesis is not that of its network.");
    }
    return genesis;
  }

  private Replay start(Genesis genesis, Hash signed, List<Witness> witnesses)
      throws IOException, WrongExport {
    // Nothing is parsed until it is known to be what the replicas signed.
    Queue<byte[]> records = new ArrayDeque<>();
    for (Hash hash = Hash.ZERO; records.isEmpty() || !hash.equals(signed); ) {
      byte[] record = file.isAtEnd() ? required(Part.STATE) : file.next(Part.STATE);
      if (record == null) {
        throw new WrongExport(
            "The state that it starts from is not the one that the replicas signed.");
      }
      records.add(record);
      hash = hash.extend(record);
    }
    ChainHead head = In.decode(records.remove(), ChainHead::read);
    for (byte[] chunk : records) {
      for (Hash segment : Image.segmentsIn(chunk)) {
        receive(segment);
      }
    }
    Ledger ledger =
        Ledger.read(
            genesis,
            signatures,
            rules,
            cold,
            Stream.generate(records::poll).takeWhile(Objects::nonNull).iterator());
    var fresh = new Ledger(genesis, signatures, rules);
    if (ledger.height() != head.height()
        || ledger.totals().sum() != fresh.totals().sum()
        || (head.height() == 0 && !signed.equals(hashAtGenesis(fresh)))) {
      throw new WrongExport("The state that it starts from cannot have come from its genesis.");
    }
    return new Replay(head, ledger, signatures, witnesses);
  }

  private void receive(Hash segment) throws IOException, WrongExport {
    Out whole = new Out();
    byte[] piece;
    do {
      piece = required(Part.FINISHED);
      whole.raw(piece);
    } while (piece.length == SegmentSource.PIECE_BYTES && whole.size() < MOST_SEGMENT_BYTES);
    byte[] bytes = whole.toBytes();
    if (!Hash.of(bytes).equals(segment)) {
      throw new WrongExport(
          "Its finished leases and contracts are not those that the replicas signed.");
    }
    cold.receive(segment, bytes);
  }

  private static Hash hashAtGenesis(Ledger fresh) {
    Hash[] hash = {Hash.ZERO.extend(ChainHead.first(fresh.network().id(), 0).encode())};
    fresh.image().write(chunk -> hash[0] = hash[0].extend(chunk));
    return hash[0];
  }

  private void replayTo(long last, Replay replay) throws WrongExport {
    try {
      while (replay.head().height() < last) {
        WrongExport found = signatures.fault();
        if (found != null) {
          throw found;
        }
        replay.take(required(Part.STEP));
      }
    } catch (IOException e) {
      long block = replay.head().height() + 1;
      throw new WrongExport(
          block, "The file is damaged in block %d: %s.".formatted(block, e.getMessage()));
    }
  }

  private byte[] required(Part part) throws IOException {
    byte[] content = file.next(part);
    if (content == null) {
      throw new IOException(file.isAtEnd() ? "it is cut short" : "its records are out of order");
    }
    return content;
  }
}
