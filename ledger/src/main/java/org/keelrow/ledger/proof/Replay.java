package org.keelrow.ledger.proof;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.keelrow.ledger.client.BlockHeader;
import org.keelrow.ledger.feed.EncodedBlock;
import org.keelrow.ledger.history.Attestation;
import org.keelrow.ledger.history.ChainHead;
import org.keelrow.ledger.history.Step;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Admitted;
import org.keelrow.protocol.ledger.Capacity;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Makes each block again from what was submitted, by the ledger's own rules, and compares it. */
final class Replay {
  private static final int SIGNED_BLOCKS_KEPT = 64;
  private static final int COLD_SEGMENT_ROWS = 16_384;

  private final Ledger ledger;
  private final SignatureChecks signatures;
  private final List<Witness> witnesses;

  /** The latest of the blocks that some replica has signed. */
  private final NavigableSet<Long> signed = new TreeSet<>();

  /** By certificate, the last block that was signed under it. */
  private final Map<Blob, Attestation> lastSigned = new HashMap<>();

  private ChainHead head;
  private long submissions;

  /** The ledger must use {@code signatures} as its scheme. */
  Replay(ChainHead head, Ledger ledger, SignatureChecks signatures, List<Witness> witnesses) {
    this.head = head;
    this.ledger = ledger;
    this.signatures = signatures;
    this.witnesses = witnesses;
    signed.add(head.height());
  }

  ChainHead head() {
    return head;
  }

  long submissions() {
    return submissions;
  }

  /** The last block so far that one of these replicas has signed, or 0. */
  long lastSignedBy(Collection<Fingerprint> replicas) {
    return lastSigned.values().stream()
        .filter(each -> replicas.contains(each.signer()))
        .mapToLong(Attestation::height)
        .max()
        .orElse(0);
  }

  void take(byte[] encoded) throws WrongExport {
    long next = head.height() + 1;
    try {
      Step step = In.decode(encoded, Step::read);
      switch (step) {
        case Step.Offers offers -> {
          for (Blob submission : offers.submissions()) {
            offer(In.decode(submission.bytes(), Admitted::read), next);
          }
        }
        case Step.Adoption(Edition edition) ->
            require(ledger.adopt(edition), "it puts rules in force that are no upgrade");
        case Step.Seating _ -> {}
        case Step.Signing signing -> check(signing);
        case Step.BlockEnd end -> {
          makeBlock(end);
          return;
        }
      }
      head = head.after(step);
    } catch (Malformed e) {
      throw WrongExport.at(next, "it holds something malformed (" + e.getMessage() + ")");
    }
  }

  private void offer(Admitted admitted, long height) throws WrongExport {
    signatures.blame(() -> WrongExport.at(height, describe(admitted) + " has a bad signature"));
    try {
      ledger.audit(admitted);
    } catch (Refused why) {
      throw WrongExport.at(height, describe(admitted) + " was let in, but " + why.detail());
    }
    Refusal refusal = ledger.offer(admitted.checked());
    if (refusal != null && refusal != Refusal.OVERLOADED) {
      throw WrongExport.at(height, "the rules refuse " + describe(admitted) + " as " + refusal);
    }
    submissions++;
  }

  private static String describe(Admitted admitted) {
    return admitted instanceof Admitted.Transaction(Tx tx, var _)
        ? "account %d's %s".formatted(tx.sender(), tx.items().getFirst().getClass().getSimpleName())
        : "an answer";
  }

  private void check(Step.Signing signing) throws WrongExport {
    long height = signing.height();
    Hash block = head.hashAt(height);
    if (block == null) {
      throw WrongExport.at(head.height() + 1, "it has a signature of no recent block");
    }
    var claim = new Attestation.Claim(ledger.network().id(), height, block, Hash.ZERO);
    var attestation =
        new Attestation(height, head.certificateOf(signing.seat()), signing.signature());
    long unvouched = Objects.requireNonNullElse(signed.lower(height), height - 1) + 1;
    signatures.require(
        () -> attestation.isOf(claim),
        () ->
            WrongExport.between(
                unvouched,
                height,
                "replica %d did not sign this block %d".formatted(signing.seat(), height)));
    lastSigned.put(attestation.certificate(), attestation);
    signed.add(height);
    if (signed.size() > SIGNED_BLOCKS_KEPT) {
      signed.removeFirst();
    }
  }

  private void makeBlock(Step.BlockEnd end) throws WrongExport {
    require(end.height() == head.height() + 1, "block " + end.height() + " stands in its place");
    require(
        end.packsHandOffs()
            && end.ration() == Capacity.rationedClaimsPerBlock(ledger.network().params()),
        "it was made with other limits than the rules give");
    var block =
        new EncodedBlock(ledger.nextBlock(end.epochMs(), end.ration(), end.packsHandOffs()));
    require(block.digest().equals(end.results()), "the rules give other results than it records");
    BlockHeader header = head.next(end.ration(), end.packsHandOffs(), end.epochMs(), end.results());
    require(header.hash().equals(end.hash()), "its hash is not that of its content");
    head = head.after(header);
    ledger.moveFinished(COLD_SEGMENT_ROWS);
    for (Witness witness : witnesses) {
      witness.compare(head.height(), head.hash(), block);
    }
  }

  private void require(boolean holds, String otherwise) throws WrongExport {
    if (!holds) {
      throw WrongExport.at(head.height() + 1, otherwise);
    }
  }
}
