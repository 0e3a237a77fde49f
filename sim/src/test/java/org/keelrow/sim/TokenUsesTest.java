package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** A party holds a token to its limit to the cent, across restarts, and for a day. */
class TokenUsesTest {
  private static final long DAY = Duration.ofDays(1).toMillis() / Plan.BLOCK_MS;
  private static final Blob ROW = new Blob(new byte[] {1});

  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @Test
  void theLimitHoldsToTheCentAfterARestart() {
    scene.done(open("desk", 60));
    scene.done(rows("desk", 30));
    scene.restart(ALICE);
    assertThat(used("desk", world.height())).isEqualTo(90);
    assertForbidden(open("desk", 11));
    assertForbidden(rows("desk", 11));
    scene.done(rows("other", 100));
    scene.done(open("desk", 10));
    assertForbidden(rows("desk", 1));
  }

  @Test
  void rowsAreSavedAndCountedTogetherOrNotAtAll() {
    scene.done(rows("desk", 100, Map.of()));
    assertForbidden(rows("desk", 101, Map.of()));
    assertForbidden(rows("desk", 101));
    assertThat(used("desk", world.height())).isZero();
    assertThat(world.host(ALICE).views().note(ROW)).isNull();
    scene.done(rows("desk", 100));
    assertThat(used("desk", world.height())).isEqualTo(100);
    assertThat(world.host(ALICE).views().note(ROW)).isEqualTo(ROW);
  }

  @Test
  void aDealCountsForADayAndNoLonger() {
    long before = world.height();
    scene.done(rows("desk", 100));
    long after = world.height();
    assertThat(used("desk", before + DAY)).isEqualTo(100);
    assertThat(used("desk", after + DAY + 1)).isZero();

    scene.restart(ALICE);
    world.run(before + DAY - 1 - world.height());
    assertForbidden(rows("desk", 1));
    world.runUntil(LEASE, () -> world.height() > after + DAY + 1);
    scene.done(rows("desk", 100));
  }

  @Test
  void aRerouteThatFailsGoesOnCountingForTheInterestOfItsLease() {
    Hash contract = scene.open(8 * LEASE);
    var reroute = new Command.Reroute(contract, Route.via(PATH));
    Command limited = new Command.Limited(reroute, new TokenLimit("desk", STAKE, _ -> STAKE));
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    Clients.Request request = scene.clients.ask(ALICE, limited);
    assertThat(world.runUntil(4 * LEASE, () -> request.outcome instanceof Reply.Failed)).isTrue();
    scene.restart(ALICE);
    assertThat(used("desk", world.height())).isBetween(1L, STAKE / 100);
  }

  @Test
  void soDoesOneThatIsWithdrawnBeforeItsLeaseHasArmed() {
    Hash contract = scene.open(8 * LEASE);
    var reroute = new Command.Reroute(contract, Route.via(PATH));
    Command limited = new Command.Limited(reroute, new TokenLimit("desk", STAKE, _ -> STAKE));
    world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage.Offer));
    Clients.Request request = scene.clients.ask(ALICE, limited);
    assertThat(world.runUntil(LEASE, () -> scene.view(ALICE, contract).leases().size() == 2))
        .isTrue();
    long ask = scene.view(ALICE, contract).asks().getFirst().step().id();
    scene.done(scene.clients.ask(ALICE, new Command.WithdrawAsk(contract, ask)));
    assertThat(scene.ended(request).outcome).isInstanceOf(Reply.Failed.class);
    assertThat(used("desk", world.height())).isBetween(1L, STAKE / 100);
  }

  private Clients.Request open(String token, long cents) {
    Blob terms = new BalanceTerms(new Amounts(STAKE, STAKE), world.height() + 3 * LEASE).toBlob();
    var open = new Command.Open(BOB, BalanceRules.NAME, terms, "", Route.via(PATH));
    world.archive.note(open.terms(ALICE, "r" + scene.clients.requests.size()));
    return scene.clients.ask(ALICE, new Command.Limited(open, limit(token, cents)));
  }

  private Clients.Request rows(String token, long cents) {
    return rows(token, cents, Map.of(ROW, ROW));
  }

  private Clients.Request rows(String token, long cents, Map<Blob, Blob> notes) {
    return scene.clients.ask(ALICE, new Command.CountOpens(limit(token, cents), _ -> cents, notes));
  }

  private static TokenLimit limit(String token, long weight) {
    return new TokenLimit(token, 100, _ -> weight);
  }

  private long used(String token, long height) {
    return world.host(ALICE).views().tokenUse(token, height);
  }

  private void assertForbidden(Clients.Request request) {
    assertThat(requireNonNull(scene.ended(request).outcome))
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.FORBIDDEN));
  }
}
