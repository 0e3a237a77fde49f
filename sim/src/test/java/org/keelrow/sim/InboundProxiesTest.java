package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.Refusal;

/** Bob proposes his own proxy, and with it that of a lease which his hub has offered him. */
class InboundProxiesTest {
  private static final int HUB = PATH.getLast();

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final List<Proposal<ChannelVersion, Change>> bobs = new ArrayList<>();
  private final List<Clients.Request> opens = new ArrayList<>();
  private boolean heldUp = true;

  InboundProxiesTest() {
    world.wires.gates.add(
        letter ->
            !(heldUp
                && letter.message() instanceof ChannelMessage.Propose(_, var proposal)
                && (letter.to() == BOB || (letter.from() == BOB && bobs.add(proposal)))));
    opens.add(scene.askToOpen(LEASE));
    world.run(1);
    opens.add(scene.askToOpen(BOB, Route.via(PATH.reversed()), new Amounts(STAKE, STAKE), LEASE));
    assertThat(world.runUntil(2, () -> !bobs.isEmpty())).isTrue();
    assertThat(bobs.getFirst().changes()).hasSize(2);
  }

  @Test
  void theHubAcceptsTheReserveThatItWouldHaveProposed() {
    assertThat(proxiesAfterProposing(0)).isEqualTo(2);
  }

  @Test
  void andNoOther() {
    assertThat(proxiesAfterProposing(1)).isZero();
  }

  private int proxiesAfterProposing(long more) {
    ChannelVersion honest = bobs.getFirst().version();
    Change inbound = bobs.getFirst().changes().getLast();
    Proxy proxy = new Proxy(inbound.lease(), inbound.proxy().funded() + more, 0);
    List<Change> changes =
        List.of(
            bobs.getFirst().changes().getFirst(), new Change(inbound.slot(), proxy, null, null));
    NavigableMap<Integer, Hash> leaves = new TreeMap<>();
    changes.forEach(change -> leaves.put(change.slot(), change.proxy().leaf()));
    var version =
        new ChannelVersion(
            honest.channel(),
            honest.number(),
            honest.base(),
            honest.net(),
            honest.locked().plus(Amounts.seenBy(scene.channel(BOB, HUB).sideOf(HUB), more, 0)),
            new MerkleTree().rootWith(leaves));
    var signature = Stamps.keyOf(BOB).sign(version.digest(world.network.id()));
    world
        .host(HUB)
        .receive(BOB, new ChannelMessage.Propose(0, new Proposal<>(version, changes, signature)));
    world.run(1);

    return requireNonNull(world.host(HUB).views().channel(honest.channel())).proxies();
  }

  @Test
  void bothOpensGoOnIfTheHubRefusesThat() {
    ChannelVersion version = bobs.getFirst().version();
    List<Objection> noRoom = List.of(new Objection(1, Refusal.NO_CAPACITY));
    heldUp = false;
    world
        .host(BOB)
        .receive(HUB, new ChannelMessage.Refuse(version.channel(), version.number(), noRoom));

    opens.forEach(scene::done);
    scene.audit();
  }
}
