package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.contract.Paths;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/**
 * Each end has one hub. Between those are an honest hub, and a stranger that asks no interest and
 * carries nothing, though it answers pings.
 */
class BlackHoleTest {
  private static final int HUB = PATH.getFirst();
  private static final int LAST_HUB = PATH.getLast();

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final int stranger = world.plan.outsider();
  private final Set<Hash> triedThroughIt = new HashSet<>();

  @BeforeEach
  void network() {
    close(ALICE, LAST_HUB);
    close(ALICE, SPARE_HUB);
    close(BOB, HUB);
    close(BOB, SPARE_HUB);
    close(HUB, LAST_HUB);
    Profile.Offer free = new Profile.Offer(0, 1, In.MAX_CENTS);
    submit(new Item.OpenChannel(HUB, 1, 10 * STAKE));
    submit(new Item.OpenChannel(LAST_HUB, 1, 10 * STAKE));
    submit(new Item.Publish(1, new Profile(world.plan.nameOf(stranger), "x:1", Hash.ZERO, free)));
    world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof LeaseMessage.Offer offer
              && offer.terms().parties().contains(stranger)) {
            triedThroughIt.add(offer.terms().address());
          }
          if (letter.to() == stranger && letter.message() instanceof CreditMessage.Ping) {
            world.wires.deliver(
                new Wires.Letter(stranger, letter.from(), new CreditMessage.Ping(false)));
          }
          return true;
        });
  }

  @Test
  void channelsThatOnlyAStrangerFundedWinNoPath() {
    open();

    assertThat(triedThroughIt).isEmpty();
  }

  @Test
  void aSilentHubCostsOneTryAndIsThenPassedOver() {
    fundItsChannels();

    open();
    open();

    assertThat(triedThroughIt).hasSize(1);
  }

  @Test
  void itFailsOnlyTheFirstOpenAtTheQuotedPrice() {
    fundItsChannels();

    openAtTheQuotedPrice();

    scene.done(openAtTheQuotedPrice());
  }

  @Test
  void aSilenceIsForgottenAfterSixtyWindows() {
    fundItsChannels();
    long before = world.height();
    open();
    long after = world.height();

    // The hub's owner closes the channel in which it got no answer, so the stranger opens another.
    int channel = world.genesis.channels().size();
    scene.clients.ask(HUB, new Command.CloseChannel(channel, ""));
    world.run(30 * WINDOW);
    assertThat(world.chain.channel(channel).closed()).isTrue();
    submit(new Item.OpenChannel(HUB, 2, 10 * STAKE));
    scene.done(scene.clients.ask(HUB, new Command.Deposit(channel + 2, 10 * STAKE)));

    world.run(before + 59 * WINDOW - world.height());
    open();
    assertThat(triedThroughIt).hasSize(1);

    world.run(Math.max(0, after + 60 * WINDOW - world.height()));
    open();
    assertThat(triedThroughIt).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aHubCannotHaveAnotherShunnedByBlamingIt(int blamed) {
    fundItsChannels();
    world.wires.gates.add(
        letter -> {
          if (letter.to() == stranger && letter.message() instanceof LeaseMessage.Offer offer) {
            var lie =
                new LeaseMessage.Decline(offer.terms().address(), 1, blamed, Refusal.DECLINED);
            world.wires.deliver(new Wires.Letter(stranger, HUB, lie));
          }
          return true;
        });

    open();

    assertThat(triedThroughIt).hasSize(1);
  }

  private void open() {
    Hash contract =
        scene
            .done(scene.askToOpenAtAnyPrice(BOB, Route.ANY, new Amounts(STAKE, STAKE), LEASE))
            .contract();
    Hash lease = scene.view(ALICE, contract).version().lease();
    assertThat(requireNonNull(world.host(ALICE).views().lease(lease)).terms().parties())
        .isEqualTo(List.of(ALICE, HUB, SPARE_HUB, LAST_HUB, BOB));
  }

  /** It searches as the API's quote does when all hubs answer. */
  private Clients.Request openAtTheQuotedPrice() {
    Amounts stakes = new Amounts(STAKE, STAKE);
    Directory directory = new Directory(Stamps.SCHEME);
    directory.apply(world.chain.ledger.snapshot(List.of()));
    Summary summary = scene.summary(ALICE);
    long price =
        Paths.cheapest(
                directory,
                ALICE,
                BOB,
                stakes,
                Long.MAX_VALUE,
                _ -> false,
                hub -> summary.doubts(hub, BOB))
            .stream()
            .mapToLong(hub -> requireNonNull(directory.offer(hub)).ratePpm())
            .sum();
    var terms = new BalanceTerms(stakes, world.height() + LEASE).toBlob();
    var scope = new Ask.Scope(0, 0, price);
    return scene.ended(
        scene.clients.ask(
            ALICE, new Command.Open(BOB, BalanceRules.NAME, terms, "", Route.ANY, scope)));
  }

  /** As hubs do for a customer. */
  private void fundItsChannels() {
    int channel = world.genesis.channels().size();
    scene.done(scene.clients.ask(HUB, new Command.Deposit(channel, 10 * STAKE)));
    scene.done(scene.clients.ask(LAST_HUB, new Command.Deposit(channel + 1, 10 * STAKE)));
    world.run(1);
  }

  private void close(int one, int other) {
    scene.done(
        scene.clients.ask(one, new Command.CloseChannel(scene.channel(one, other).id(), "")));
  }

  private void submit(Item item) {
    assertThat(world.chain.submitNow(stranger, item)).isNull();
    world.run(WINDOW / 3);
  }
}
