package org.keelrow.ledger.proof;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.keelrow.ledger.client.BlockHeader;
import org.keelrow.ledger.client.Sighting;
import org.keelrow.ledger.feed.EncodedBlock;
import org.keelrow.ledger.history.Attestation;
import org.keelrow.ledger.history.Attestor;
import org.keelrow.ledger.history.ChainHead;
import org.keelrow.ledger.history.Step;
import org.keelrow.ledger.proof.ExportFile.Part;
import org.keelrow.net.Identity;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Admitted;
import org.keelrow.protocol.ledger.Capacity;
import org.keelrow.protocol.ledger.Ledger;

/** Makes the history that replicas would sign if they let in whatever they were given. */
final class Forger {
  /** ECDSA never signs twice alike, and two histories must be the same up to their difference. */
  private static final Map<List<Object>, Blob> SIGNED = new ConcurrentHashMap<>();

  final List<Step> steps = new ArrayList<>();

  /** What a node of account 0 would have been shown. */
  final List<Sighting> sightings = new ArrayList<>();

  private final Genesis genesis;
  private final List<Identity> replicas;
  private final List<byte[]> state = new ArrayList<>();
  private ChainHead head;

  /**
   * @param results changes each block before it is hashed
   */
  Forger(
      Genesis genesis,
      List<Identity> replicas,
      long blocks,
      Map<Long, Admitted> submissions,
      UnaryOperator<Block> results) {
    this.genesis = genesis;
    this.replicas = replicas;
    var ledger = new Ledger(genesis, Ed25519.SCHEME, EveryItem.BOOK);
    head = ChainHead.first(ledger.network().id(), 0);
    if (submissions.containsKey(0L)) {
      ledger.offer(submissions.get(0L).checked());
    }
    state.add(head.encode());
    ledger.image().write(state::add);
    var attestor = new Attestor(ledger.network().id(), replicas.getFirst());
    add(new Step.Seating(0, attestor.sign(0, head.hash(), Hash.ZERO).certificate()));
    while (head.height() < blocks) {
      add(
          new Step.Signing(
              0,
              head.height(),
              SIGNED.computeIfAbsent(
                  List.of(attestor, head.hash()),
                  _ -> attestor.sign(head.height(), head.hash(), Hash.ZERO).signature())));
      Admitted next = submissions.get(head.height() + 1);
      if (next != null) {
        ledger.offer(next.checked());
        add(new Step.Offers(List.of(new Blob(next.encode()))));
      }
      end(new EncodedBlock(results.apply(ledger.nextBlock())));
    }
  }

  private void add(Step step) {
    steps.add(step);
    head = head.after(step);
  }

  private void end(EncodedBlock block) {
    int ration = Capacity.rationedClaimsPerBlock(genesis.params());
    BlockHeader header = head.next(ration, true, 0, block.digest());
    head = head.after(header);
    steps.add(new Step.BlockEnd(head.height(), ration, true, 0, block.digest(), head.hash()));
    sightings.add(new Sighting(header, List.of(0), block.shareOf(IntSet.of(0))));
  }

  /** Signed by the first so many replicas. */
  Manifest manifest(int signers) {
    Hash network = genesis.network().id();
    Hash start = Hash.ZERO;
    for (byte[] record : state) {
      start = start.extend(record);
    }
    var claim = new Attestation.Claim(network, head.height(), head.hash(), start);
    return new Manifest(
        claim,
        replicas.stream().map(each -> In.decode(each.fingerprint().bytes(), Hash::read)).toList(),
        replicas.stream()
            .limit(signers)
            .map(
                each ->
                    new Attestor(network, each).sign(claim.height(), claim.block(), claim.state()))
            .toList());
  }

  byte[] export() throws IOException {
    return export(manifest(replicas.size()));
  }

  byte[] export(Manifest manifest) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var file = new ExportFile.Writer(bytes);
    file.add(Part.MANIFEST, manifest.encode());
    file.add(Part.GENESIS, genesis.encode());
    for (byte[] record : state) {
      file.add(Part.STATE, record);
    }
    for (Step step : steps) {
      file.add(Part.STEP, step.encode());
    }
    return bytes.toByteArray();
  }
}
