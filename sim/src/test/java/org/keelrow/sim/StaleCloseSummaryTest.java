package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;

/** An end's channel closes at a version from before its proxy, because nobody answered. */
class StaleCloseSummaryTest {
  private final Scene scene = new Scene(1);

  @Test
  void aStakeThatAStaleCloseGaveBackIsCountedOnce() {
    scene.open(2 * LEASE);
    scene.world.run(1);
    long before = wealth(scene.summary(BOB));
    int hub = PATH.getLast();
    int channel = scene.channel(BOB, hub).id();
    scene.world.host(BOB).keepers.watching = false;
    scene.world.host(hub).keepers.watching = false;
    scene.world.host(BOB).kill();
    scene.world.host(hub).kill();
    assertThat(scene.world.chain.submitNow(hub, new Item.ClaimChannel(channel, null))).isNull();
    scene.world.run(WINDOW + 2);
    scene.world.host(BOB).start();
    scene.world.run(2);

    assertThat(wealth(scene.summary(BOB)) - before).isLessThan(STAKE / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB, 2})
  void theLeasesListNoStakeThatCameBackAlsoAfterARestart(int party) {
    int hub = party == ALICE ? PATH.getFirst() : PATH.getLast();
    scene.open(2 * LEASE);
    scene.world.run(1);
    long before = wealth(scene.summary(party));
    closeUnanswered(party, hub, null);

    for (int start = 0; start < 2; start++) {
      Host host = scene.world.host(party);
      List<Summary> seen = new ArrayList<>();
      List<LeaseView> listed = new ArrayList<>();
      host.onReply =
          (_, reply) -> {
            seen.add((Summary) reply);
            listed.addAll(host.leases());
          };
      host.command(-1, "", new Command.Summarise(true));
      scene.world.run(1);
      Summary totals = seen.getFirst();
      assertThat(wealth(totals) - before).isLessThan(STAKE / 2);
      assertThat(listed.getFirst().locked())
          .isEqualTo(totals.lent() + totals.recovering() + totals.reserved());
      scene.restart(party);
    }
  }

  /** That the party's proposals of other proxies were crossed says nothing about this one. */
  @Test
  void aStakeIsCountedOnceThoughTheStaleVersionIsItsOwnAndProposalsHaveCrossed() {
    int hub = PATH.getFirst();
    Side side = scene.channel(ALICE, hub).sideOf(ALICE);
    scene.open(2 * LEASE);
    scene.world.run(1);
    Cosigned<ChannelVersion> stale = requireNonNull(channel(ALICE, hub).signed());
    assertThat(Side.proposerOf(stale.body().number())).isEqualTo(side);
    Amounts stakes = new Amounts(STAKE / 10, STAKE / 10);
    Route route = Route.via(List.of(hub));
    scene.done(scene.askToOpen(BOB, route, stakes, 2 * LEASE));
    long lost = channel(ALICE, hub).version().number() + 1;
    scene.world.wires.gates.add(
        letter ->
            !(letter.from() == ALICE
                && letter.message() instanceof ChannelMessage.Propose propose
                && propose.proposal().version().number() == lost));
    Clients.Request crossed = scene.askToOpen(ALICE, route, stakes, 2 * LEASE);
    scene.done(scene.askToOpen(BOB, route, stakes, 2 * LEASE));
    scene.done(crossed);
    scene.open(2 * LEASE);
    scene.world.run(1);
    long before = wealth(scene.summary(ALICE));
    closeUnanswered(ALICE, hub, stale);

    assertThat(Math.abs(wealth(scene.summary(ALICE)) - before)).isLessThan(STAKE / 20);
  }

  /** The hub refuses a proxy whose offer is late. The version that replaces it then stands. */
  @Test
  @ExpectedToFail("audit-8-stale: a party does not keep which of its proposals had a proxy")
  void aStakeIsCountedOnceThoughItsProxyWasRefusedJustBeforeTheStaleVersion() {
    int hub = PATH.getFirst();
    scene.open(2 * LEASE);
    scene.world.run(1);
    List<Cosigned<ChannelVersion>> without = new ArrayList<>();
    scene.world.wires.gates.add(
        letter -> {
          if (letter.from() == ALICE
              && letter.message() instanceof ChannelMessage.Propose propose
              && propose.proposal().changes().isEmpty()) {
            ChannelVersion version = propose.proposal().version();
            without.add(
                Cosigned.of(
                    version,
                    Side.proposerOf(version.number()),
                    propose.proposal().signature(),
                    Stamps.keyOf(hub).sign(version.digest(scene.world.network.id()))));
          }
          return !(letter.message() instanceof LeaseMessage.Offer) || !without.isEmpty();
        });
    scene.open(2 * LEASE);
    scene.world.run(1);
    long before = wealth(scene.summary(ALICE));
    closeUnanswered(ALICE, hub, without.getFirst());

    assertThat(wealth(scene.summary(ALICE)) - before).isLessThan(STAKE / 2);
  }

  /** A pot has left the channel short, so the proxy does not end when the ledger pays it. */
  @Test
  void aProxyThatAShortChannelHasPaidIsCountedOnce() {
    int hub = PATH.getFirst();
    Hash contract = scene.open(4 * LEASE);
    scene.world.run(1);
    ChannelView stale = channel(ALICE, hub);
    LeaseView lease = scene.world.host(ALICE).leases().getFirst();
    Amounts larger = new Amounts(2 * STAKE, 2 * STAKE);
    scene.done(scene.askToOpen(ALICE, new Route(PATH, 0, 0, true), larger, 4 * LEASE));
    scene.world.wires.gates.add(letter -> !(letter.message() instanceof ChannelMessage));
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, STAKE / 2)));
    scene.world.run(2);
    for (int party : List.of(ALICE, hub)) {
      scene.world.host(party).answers = false;
      scene.world.host(party).keepers.watching = false;
    }
    int id = stale.status().id();
    scene.world.chain.submitNow(hub, new Item.ClaimChannel(id, stale.signed()));
    BooleanSupplier payable =
        () ->
            scene.channel(ALICE, hub).closed()
                && Stream.ofNullable(scene.world.chain.ledger.lease(lease.address()))
                    .anyMatch(status -> status.verdict() != null);
    assertThat(scene.world.runUntil(LEASE, payable)).isTrue();
    Summary before = scene.summary(ALICE);

    MerkleTree tree = new MerkleTree();
    Proxy proxy = requireNonNull(lease.right());
    tree.load(0, proxy.leaf());
    tree.rehash();
    Item pay = new Item.PayProxy(id, new Item.Proven(proxy, tree.proof(0)));
    assertThat(scene.world.chain.submitNow(hub, pay)).isNull();
    scene.world.run(2);

    Summary after = scene.summary(ALICE);
    assertThat(after.owed()).isGreaterThan(before.owed());
    assertThat(Math.abs(wealth(after) - wealth(before))).isLessThan(STAKE / 20);
  }

  private ChannelView channel(int party, int peer) {
    return requireNonNull(scene.world.host(party).views().channel(scene.channel(party, peer).id()));
  }

  /** The party comes back, and its neighbour does not. */
  private void closeUnanswered(int party, int neighbour, @Nullable Cosigned<ChannelVersion> stale) {
    int id = scene.channel(party, neighbour).id();
    scene.world.host(party).keepers.watching = false;
    scene.world.host(neighbour).keepers.watching = false;
    scene.world.host(party).kill();
    scene.world.host(neighbour).kill();
    assertThat(scene.world.chain.submitNow(neighbour, new Item.ClaimChannel(id, stale))).isNull();
    scene.world.run(WINDOW + 2);
    scene.world.host(party).start();
  }

  private static long wealth(Summary party) {
    return party.balance().free()
        + party.balance().bonded()
        + party.free()
        + party.installing()
        + party.lent()
        + party.recovering()
        + party.reserved()
        + party.owed();
  }
}
