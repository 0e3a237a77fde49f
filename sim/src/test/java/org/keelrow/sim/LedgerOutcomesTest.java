package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.time.YearMonth;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Refusal;

/** A request to the ledger is done only if all of it happened, and fails only if none did. */
class LedgerOutcomesTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @Test
  void everySponsorThatIsToldDoneHasPaid() {
    Clients.Request one = scene.clients.ask(ALICE, sponsor(500));
    Clients.Request other = scene.clients.ask(BOB, sponsor(70));
    long account = ((Reply.Done) requireNonNull(scene.done(one).outcome)).number();
    scene.done(other);
    assertThat(world.chain.balance((int) account).free()).isEqualTo(570);

    assertThat(scene.ended(scene.clients.ask(ALICE, sponsor(9))).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.WRONG_STATE));
  }

  @Test
  void aChangeWhoseRevisionAnotherTookIsMadeAgain() {
    int hub = PATH.getFirst();
    Status.Listing before = requireNonNull(world.chain.ledger.listing(hub));
    Profile old = before.profile();
    Profile moved = new Profile(old.name(), "elsewhere:1", old.node(), old.offer());
    assertThat(world.chain.submitNow(hub, new Item.Publish(before.revision() + 1, moved))).isNull();
    Profile withdrawn = new Profile(old.name(), old.address(), old.node(), null);

    scene.done(scene.clients.ask(hub, new Command.Publish(withdrawn)));
    assertThat(requireNonNull(world.chain.ledger.listing(hub)).profile().offer()).isNull();
  }

  @Test
  void aPostOfWhichAPartHasLandedIsFinishedHoweverLongItsNodeIsDown() {
    int count = 20;
    List<Command.PostFixings.Value> values =
        IntStream.range(0, count)
            .mapToObj(
                day -> new Command.PostFixings.Value("route", 10_000 + day, 500, "day", false))
            .toList();
    world.chain.heldUp = sender -> sender == ALICE;
    Clients.Request post = scene.clients.ask(ALICE, new Command.PostFixings(values, true, 20_000));
    world.run(1);
    // Only the first of its items got out before the crash.
    assertThat(
            world.chain.submitNow(
                ALICE, new Item.PostFixing("route", 10_000, 1, 500, "day", false)))
        .isNull();
    world.host(ALICE).kill();
    world.run(3 * WINDOW);
    world.chain.heldUp = _ -> false;
    world.host(ALICE).start();

    scene.done(post);
    assertThat(values)
        .allMatch(value -> world.chain.fixings.revision(ALICE, "route", value.date()) > 0);
  }

  @Test
  void anIndexsFirstCurveIsWeighedAgainstTheIndex() {
    var value = new Command.PostFixings.Value("route", 20_000, 24_000_00, "tonne", false);
    scene.done(scene.clients.ask(ALICE, new Command.PostFixings(List.of(value), false, 20_000)));

    assertThat(postCurve(24_000_000_00L, false))
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.detail()).contains("$24,000.00 on 2024-10-04", "confirm"));
    assertThat(postCurve(24_00, false)).isInstanceOf(Reply.Failed.class);
    assertThat(postCurve(24_00, true)).isInstanceOf(Reply.Done.class);
    assertThat(postCurve(25_000_00, false)).as("a correction").isInstanceOf(Reply.Done.class);
  }

  private Reply postCurve(long cents, boolean confirmed) {
    var price = new Command.PostCurve.Price("route", "tonne", YearMonth.of(2030, 1), cents);
    var post = new Command.PostCurve(20_000, List.of(price), confirmed, 20_000);
    return requireNonNull(scene.ended(scene.clients.ask(ALICE, post)).outcome);
  }

  @Test
  void aCurveIsSealedOnlyAfterAllItsPricesThoughItsNodeCrashesBetween() {
    List<Command.PostCurve.Price> prices =
        IntStream.range(0, 20)
            .mapToObj(
                n ->
                    new Command.PostCurve.Price(
                        "route", "day", YearMonth.of(2030, 1).plusMonths(n), 500))
            .toList();
    Curves curves = new Curves(world.chain.fixings, ALICE);
    Clients.Request post =
        scene.clients.ask(ALICE, new Command.PostCurve(20_000, prices, false, 20_000));
    for (int waited = 0; world.chain.fixings.size() == 0 && waited < WINDOW; waited++) {
      world.run(1);
    }
    world.host(ALICE).kill();
    world.run(3 * WINDOW);
    assertThat(world.chain.fixings.size()).isPositive();
    assertThat(curves.newest()).isNull();
    world.host(ALICE).start();

    scene.done(post);
    Curves.Seal seal = requireNonNull(curves.newest());
    assertThat(prices)
        .allMatch(
            price ->
                new Curves.Price(500, 20_000)
                    .equals(curves.price(seal, "route", "day", price.month())));
  }

  private Command sponsor(long funds) {
    Signer key = Stamps.keyOf(1000);
    Profile profile = new Profile("newcomer", "", Hash.ZERO, null);
    Hash consent = Item.Register.consentDigest(world.network.id(), key.publicKey(), profile);
    return new Command.Sponsor(
        new Item.Register(key.publicKey(), profile, key.sign(consent), funds));
  }
}
