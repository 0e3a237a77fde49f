package org.keelrow.ledger.proof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.ledger.client.Sighting;
import org.keelrow.ledger.history.Step;
import org.keelrow.ledger.seen.SeenBlocks;
import org.keelrow.net.Identity;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.ledger.Admitted;
import org.keelrow.protocol.ledger.Checked;

class VerificationTest {
  private static final EveryItem STORY = new EveryItem();
  private static final List<Identity> REPLICAS = newReplicas();
  private static final Forger HONEST = history(STORY.submissions, block -> block);

  @TempDir Path seen;

  static Stream<Long> blocksWithASubmission() {
    return STORY.submissions.keySet().stream();
  }

  @Test
  void aTrueHistoryWithEveryKindOfItemAndAnswerVerifies() throws Exception {
    List<Class<?>> kinds = new ArrayList<>();
    for (Admitted each : STORY.submissions.values()) {
      kinds.add(
          switch (each.checked()) {
            case Checked.Items tx -> tx.items().getFirst().getClass();
            case Checked.Defence defence -> defence.answer().getClass();
          });
    }
    kinds.add(Item.Notice.class); // Each of its own kinds is required below.
    assertThat(kinds)
        .contains(Item.class.getPermittedSubclasses())
        .contains(Item.Notice.class.getPermittedSubclasses())
        .contains(Answer.class.getPermittedSubclasses());

    try (Witness node = witnessOf(HONEST.sightings)) {
      Verification.Report report = verify(HONEST.export(), node);
      assertThat(List.of(report.first(), report.last(), node.confirmedThrough()))
          .containsExactly(1L, STORY.height(), STORY.height());
      assertThat(report.submissions()).isEqualTo(STORY.submissions.size());
    }
  }

  /** The replicas make every result, hash and signature of their own fit the change. */
  @ParameterizedTest
  @MethodSource("blocksWithASubmission")
  void aChangeThatAllReplicasPlantIsFoundInItsBlock(long block) throws Exception {
    Admitted real = requireNonNull(STORY.submissions.get(block));
    Writable part =
        switch (real.checked()) {
          case Checked.Items tx -> tx.items().getFirst();
          case Checked.Defence defence -> defence.answer();
        };
    int start = indexOf(part, real);
    List<Admitted> changes =
        IntStream.range(start + 1, start + part.encode().length)
            .mapToObj(at -> flipped(real, at))
            .flatMap(Optional::stream)
            .toList();

    for (Admitted changed :
        List.of(changes.getFirst(), changes.get(changes.size() / 2), changes.getLast())) {
      assertThat(faultOf(with(block, changed).export()))
          .hasMessageStartingWith("Block " + block + " is the first");
    }
  }

  @Test
  void aSignatureThatTheSenderAndTheReplicasForgeTogetherIsFound() throws Exception {
    for (Signature signature : STORY.signatures) {
      Map.Entry<Long, Admitted> real =
          STORY.submissions.entrySet().stream()
              .filter(each -> indexOf(signature, each.getValue()) >= 0)
              .findFirst()
              .orElseThrow();
      Admitted forged =
          flipped(real.getValue(), indexOf(signature, real.getValue()) + 9).orElseThrow();
      if (forged instanceof Admitted.Transaction(Tx tx, Blob dropped)) {
        Signer sender = EveryItem.key(tx.sender());
        forged =
            new Admitted.Transaction(
                Tx.sign(STORY.network, tx.sender(), sender, tx.expiry(), tx.items()), dropped);
      }
      assertThat(faultOf(with(real.getKey(), forged).export()))
          .hasMessageStartingWith("Block " + real.getKey() + " is the first")
          .hasMessageContaining("has a bad signature");
    }
  }

  @ParameterizedTest
  @MethodSource("blocksWithASubmission")
  void resultsThatTheRulesDoNotGiveAreFound(long height) throws Exception {
    Forger forger =
        history(
            STORY.submissions,
            block ->
                block.height() == height
                    ? new Block(
                        height,
                        false,
                        block.byLane(),
                        block.statuses().subList(1, block.statuses().size()))
                    : block);
    assertThat(faultOf(forger.export()))
        .hasMessage(
            "Block %d is the first that is wrong: the rules give other results than it records.",
            height);
  }

  @ParameterizedTest
  @MethodSource("blocksWithASubmission")
  void aStrangerWhoLeavesOneOutAndMakesTheHashesFitIsFound(long block) throws Exception {
    Forger forger = with(block, null);
    Iterator<Step> real = HONEST.steps.stream().filter(Step.Signing.class::isInstance).iterator();
    forger.steps.replaceAll(step -> step instanceof Step.Signing ? real.next() : step);
    assertThat(faultOf(forger.export(HONEST.manifest(3))))
        .hasMessageStartingWith("Block " + block + " is the first");
  }

  @Test
  void aHistoryThatTheReplicasRewroteWithinTheRulesIsCaughtByWhatANodeSaw() throws Exception {
    Forger rewritten = with(5, null);
    assertThat(verify(rewritten.export()).last()).isEqualTo(STORY.height());

    // The node went on following once the ledger had been rewritten.
    List<Sighting> shown = new ArrayList<>(HONEST.sightings.subList(0, 10));
    shown.addAll(rewritten.sightings.subList(10, rewritten.sightings.size()));
    try (Witness node = witnessOf(shown)) {
      assertThat(faultOf(rewritten.export(), node))
          .hasMessageStartingWith("Block 5 is the first")
          .hasMessageContaining("the node was shown");
    }
  }

  @Test
  void aRewriteOfWhatANodeMissedIsCaughtByTheNextBlockThatItSaw() throws Exception {
    try (Witness node = witnessOf(HONEST.sightings.subList(9, 10))) {
      assertThat(faultOf(with(5, null).export(), node)).hasMessageContaining("one of 1 to 10");
    }
  }

  @Test
  void aStatusThatWasKeptFromANodeIsFound() throws Exception {
    List<Sighting> shown = new ArrayList<>(HONEST.sightings);
    shown.set(2, new Sighting(shown.get(2).header(), List.of(0), Sighting.NO_STATUSES));
    try (Witness node = witnessOf(shown)) {
      assertThat(faultOf(HONEST.export(), node)).hasMessageContaining("other results in block 3");
    }
  }

  @Test
  void itNeedsAMajorityOfTheReplicasThatItsUserKnows() throws Exception {
    assertThat(verify(HONEST.export(HONEST.manifest(2))).signers()).hasSize(2);
    Manifest one = HONEST.manifest(1);
    var twice =
        new Manifest(
            one.claim(), one.replicas(), Collections.nCopies(2, one.signatures().getFirst()));
    assertThat(faultOf(HONEST.export(twice))).hasMessageContaining("1 of the 3 replicas");
    var strangers = new Forger(STORY.genesis, newReplicas(), 3, Map.of(), block -> block);
    assertThat(faultOf(strangers.export())).hasMessageContaining("0 of the 3 replicas");
  }

  @Test
  void aTransactionThatIsHiddenInTheFirstStateIsFound() throws Exception {
    Forger forger = with(0, STORY.submissions.get(3L));
    assertThat(faultOf(forger.export())).hasMessageContaining("cannot have come from its genesis");
    assertThat(faultOf(forger.export(HONEST.manifest(3))))
        .hasMessageContaining("not the one that the replicas signed");
  }

  @Test
  void anyDamageGetsAClearError() throws Exception {
    byte[] whole =
        new Forger(STORY.genesis, REPLICAS, 3, STORY.submissions, block -> block).export();
    for (int at = 0; at < whole.length; at++) {
      byte[] changed = whole.clone();
      changed[at] ^= 16;
      assertThat(faultOf(changed)).hasMessageStartingWith("The file is damaged");
      assertThat(faultOf(Arrays.copyOf(whole, at))).hasMessageStartingWith("The file is damaged");
    }
    assertThat(faultOf(Arrays.copyOf(whole, whole.length - 1)))
        .hasMessage("The file is damaged in block 3: it is cut short.");
    assertThat(faultOf(Arrays.copyOf(whole, whole.length + 1)))
        .hasMessageContaining("after its last block");
  }

  private static List<Identity> newReplicas() {
    return Stream.generate(Identity::generate).limit(3).toList();
  }

  private static Forger history(Map<Long, Admitted> submissions, UnaryOperator<Block> results) {
    return new Forger(STORY.genesis, REPLICAS, STORY.height(), submissions, results);
  }

  private static Forger with(long block, @Nullable Admitted instead) {
    Map<Long, Admitted> submissions = new HashMap<>(STORY.submissions);
    submissions.compute(block, (_, _) -> instead);
    return history(submissions, made -> made);
  }

  private static int indexOf(Writable part, Writable whole) {
    return new String(whole.encode(), ISO_8859_1).indexOf(new String(part.encode(), ISO_8859_1));
  }

  private static Optional<Admitted> flipped(Admitted real, int at) {
    byte[] bytes = real.encode();
    bytes[at] ^= 1;
    try {
      return Optional.of(In.decode(bytes, Admitted::read));
    } catch (Malformed noLongerOne) {
      return Optional.empty();
    }
  }

  private Witness witnessOf(List<Sighting> sightings) throws IOException {
    sightings.forEach(new SeenBlocks(seen)::note);
    return new Witness("the node", seen);
  }

  private static Verification.Report verify(byte[] export, Witness... witnesses)
      throws WrongExport {
    var trust =
        new Verification.Trust(
            STORY.network, REPLICAS.stream().map(Identity::fingerprint).toList());
    return Verification.of(
        new ByteArrayInputStream(export), trust, EveryItem.BOOK, List.of(witnesses));
  }

  private static WrongExport faultOf(byte[] export, Witness... witnesses) {
    return assertThrows(WrongExport.class, () -> verify(export, witnesses));
  }
}
