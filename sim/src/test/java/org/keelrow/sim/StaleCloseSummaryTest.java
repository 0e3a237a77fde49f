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
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.channel.ChannelCodec;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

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
            without.add(cosigned(propose.proposal()));
          }
          return !(letter.message() instanceof LeaseMessage.Offer) || !without.isEmpty();
        });
    scene.open(2 * LEASE);
    scene.world.run(1);
    long before = wealth(scene.summary(ALICE));
    closeUnanswered(ALICE, hub, without.getFirst());

    assertThat(wealth(scene.summary(ALICE)) - before).isLessThan(STAKE / 2);
  }

  /** Two with the proxy are refused, then one without it counts, and so again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void aStakeIsCountedOnceWhicheverOfItsRefusedProposalsStands(int stands) {
    scene.open(2 * LEASE);
    scene.world.run(1);
    NavigableMap<Long, Proposal<ChannelVersion, Change>> proposals = refuseProxies(4);
    scene.open(2 * LEASE);
    scene.world.run(1);
    assertThat(proposals.values())
        .map(proposal -> proposal.changes().size())
        .containsExactly(1, 1, 0, 1, 1, 0, 1);
    scene.open(2 * LEASE);
    scene.world.run(1);
    long before = wealth(scene.summary(ALICE));
    closeUnanswered(ALICE, PATH.getFirst(), cosigned(List.copyOf(proposals.values()).get(stands)));

    assertThat(Math.abs(wealth(scene.summary(ALICE)) - before)).isLessThan(STAKE / 20);
  }

  /** A start must not take the last version for one whose leases an old release never told. */
  @Test
  void aStakeIsCountedOnceThoughTheLastVersionBeforeARestartFollowedARefusal() {
    int hub = PATH.getFirst();
    scene.open(2 * LEASE);
    scene.world.run(1);
    Cosigned<ChannelVersion> stale = channel(ALICE, hub).signed();
    refuseProxies(1);
    scene.open(2 * LEASE);
    scene.world.run(1);
    long before = wealth(scene.summary(ALICE));
    closeUnanswered(ALICE, hub, stale);

    assertThat(Math.abs(wealth(scene.summary(ALICE)) - before)).isLessThan(STAKE / 20);
  }

  @Test
  void aStakeIsCountedOnceThoughAnEarlierReleaseSignedTheStaleVersion() {
    int hub = PATH.getFirst();
    scene.open(2 * LEASE);
    scene.world.run(1);
    Cosigned<ChannelVersion> stale = channel(ALICE, hub).signed();
    NavigableMap<Long, Proposal<ChannelVersion, Change>> proposals = refuseProxies(1);
    scene.open(2 * LEASE);
    scene.world.run(1);
    long before = wealth(scene.summary(ALICE));
    scene.world.host(ALICE).kill();
    Disk disk = scene.world.host(ALICE).keepers.disk;
    byte[] key = Records.key(ALICE, Records.Kind.CHANNEL, scene.channel(ALICE, hub).id());
    byte[] old =
        ChannelCodec.withOvertaken(
            ALICE, requireNonNull(disk.get(key)), proposals.firstEntry().getValue());
    disk.apply(List.of(new Write(key, old)));
    closeUnanswered(ALICE, hub, stale);

    Summary after = scene.summary(ALICE);
    assertThat(Math.abs(wealth(after) - before)).isLessThan(STAKE / 20);
    assertThat(Math.abs(after.inDoubt() - STAKE)).isLessThan(STAKE / 20);
    assertThat(scene.world.host(ALICE).leases().stream().mapToLong(LeaseView::locked).sum())
        .isEqualTo(after.lent() + after.recovering() + after.reserved());
  }

  @Test
  void aProxyThatIsAlwaysRefusedIsOfferedOnlyAsOftenAsItsLeaseCanNote() {
    NavigableMap<Long, Proposal<ChannelVersion, Change>> proposals = refuseProxies(1000);
    scene.askToOpen(2 * LEASE);
    scene.world.run(WINDOW - 1);
    scene.restart(ALICE);
    scene.world.run(WINDOW);
    Hash first = proposals.firstEntry().getValue().changes().getFirst().lease();

    assertThat(proposals.values().stream().flatMap(proposal -> proposal.changes().stream()))
        .filteredOn(change -> change.lease().equals(first))
        .hasSize(128);
    scene.world.wires.gates.clear();
    scene.open(2 * LEASE);
    scene.audit();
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
            channel(ALICE, hub).status().closed()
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

  /** Alice's hub at once refuses so many proposals with changes. Gives all that she makes. */
  private NavigableMap<Long, Proposal<ChannelVersion, Change>> refuseProxies(int times) {
    NavigableMap<Long, Proposal<ChannelVersion, Change>> proposals = new TreeMap<>();
    Wires wires = scene.world.wires;
    wires.gates.add(
        letter -> {
          if (letter.from() != ALICE || !(letter.message() instanceof ChannelMessage.Propose m)) {
            return true;
          }
          ChannelVersion version = m.proposal().version();
          proposals.put(version.number(), m.proposal());
          if (m.proposal().changes().isEmpty()
              || proposals.values().stream().filter(p -> !p.changes().isEmpty()).count() > times) {
            return true;
          }
          var refusal = new ChannelMessage.Refuse(version.channel(), version.number(), List.of());
          scene.world.clock.after(
              1, () -> wires.deliver(new Wires.Letter(letter.to(), ALICE, refusal)));
          return false;
        });
    return proposals;
  }

  /** Alice's proposal, as her hub could show it. */
  private Cosigned<ChannelVersion> cosigned(Proposal<ChannelVersion, Change> proposal) {
    ChannelVersion version = proposal.version();
    return Cosigned.of(
        version,
        Side.proposerOf(version.number()),
        proposal.signature(),
        Stamps.keyOf(PATH.getFirst()).sign(version.digest(scene.world.network.id())));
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
