package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.ForwardOperation;

/** A first end that stops as it signs loses only a lease that has never counted. */
class UnshownFirstTermsTest {
  private static final int AWAY = 8 * WINDOW;

  /** How far the first term had got. */
  private enum Reached {
    UNSAVED,
    SAVED_AFTER_THE_VERDICT,
    SHOWN,
    NAMED
  }

  @ParameterizedTest(name = "in a move: {0}, killed: {1}")
  @CsvSource({"false,true", "true,true", "false,false", "true,false"})
  void aLeaseIsVoidedOnlyIfItsTermWasNeverShown(boolean moves, boolean killed) {
    Set<Reached> seen = EnumSet.noneOf(Reached.class);
    for (int point = 0; point < (killed ? 6 : 32); point++) {
      seen.add(stopAt(point, moves, killed));
    }
    assertThat(seen)
        .contains(killed ? Reached.UNSAVED : Reached.SAVED_AFTER_THE_VERDICT)
        .containsAnyOf(Reached.SHOWN, Reached.NAMED);
  }

  /** The point counts effects before a kill, or ticks before a pause, from the hubs' signatures. */
  private static Reached stopAt(int point, boolean moves, boolean killed) {
    Scene scene = new Scene(1, 40, false, 2 * LEASE);
    World world = scene.world;
    Host alice = world.host(ALICE);
    if (moves) {
      Hash contract = scene.openForward(3 * LEASE);
      world.run(1);
      scene.clients.ask(
          ALICE, new Command.Update(contract, new ForwardOperation.Unwind(5, PRICE).toBlob()));
    } else {
      scene.askToOpen(3 * LEASE);
    }
    List<LeaseTerms> signed = new ArrayList<>();
    long back = world.clock.now() + AWAY * Clock.BLOCK;
    world.wires.gates.add(
        letter -> {
          if (letter.to() == ALICE
              && letter.message() instanceof LeaseMessage.Signatures signatures
              && signed.isEmpty()) {
            signed.add(signatures.terms());
            if (killed) {
              alice.crashAfter(point, AWAY * Clock.BLOCK);
            } else {
              world.clock.after(point, () -> pause(world, back));
            }
          }
          // No hub gets the complete term, so only Alice and her keepers can defend it.
          return world.clock.now() >= back
              || !PATH.contains(letter.to())
              || !(letter.message() instanceof LeaseMessage.Complete);
        });
    world.run(AWAY - 1);

    Hash lease = signed.getFirst().address();
    byte[] key = Records.key(ALICE, Records.Kind.LEASE, lease);
    byte[] saved = requireNonNull(alice.keepers.disk.peek(key));
    Status.Lease status = requireNonNull(world.chain.ledger.lease(lease));
    boolean voided = status.verdict() instanceof Verdict.Voided;
    if (voided) {
      assertThat(Records.answer(key, saved)).as("shown at point %d", point).isNull();
    } else {
      assertThat(status.shownRank()).as("defended at point %d", point).isPositive();
    }
    alice.spare();
    world.run(AWAY);
    // This is what the drill's audit reads.
    boolean held =
        alice.leases().stream().anyMatch(one -> one.address().equals(lease) && one.term() != null);
    scene.audit();

    boolean named =
        world.archive.versionsOfContract(signed.getFirst().contract()).stream()
            .anyMatch(one -> one.lease().equals(lease) && world.archive.hasSigned(ALICE, one));
    if (voided) {
      assertThat(named).as("named at point %d", point).isFalse();
      return held ? Reached.SAVED_AFTER_THE_VERDICT : Reached.UNSAVED;
    }
    return named ? Reached.NAMED : Reached.SHOWN;
  }

  /** Alice keeps her memory and is cut off from everything, even her saves under way. */
  private static void pause(World world, long until) {
    Host alice = world.host(ALICE);
    alice.savesStalledUntil = until;
    alice.receiptsStalledUntil = until;
    alice.feedFrozenUntil = until;
    world.wires.gates.add(
        letter -> world.clock.now() >= until || (letter.from() != ALICE && letter.to() != ALICE));
  }
}
