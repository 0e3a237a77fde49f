package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/**
 * Leases through three hubs, of which one dies. A second sends the hand-offs, and the payer has a
 * channel to repay with each trader and with that sender. Windows are as long as on a real ledger.
 */
final class SlowExit {
  static final int WINDOW = 30;
  private static final int LEASE = 100 * WINDOW;

  /** So that the hand-offs take several blocks. */
  private static final int BLOCK_CAP = 3;

  final int traders;
  final int payer;
  final int sender;
  final World world;
  final Clients clients;

  /** Every message that has arrived since the dead hub was left. */
  final List<Wires.Letter> letters = new ArrayList<>();

  private final int dead;

  SlowExit(int traders, int leases) {
    this.traders = traders;
    payer = traders;
    sender = traders + 1;
    dead = traders + 2;
    Params params =
        new Params(Plan.BLOCK_MS, BLOCK_CAP, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 0, 500);
    Plan plan =
        new Plan(
            1, Plan.Weather.CALM, params, traders, 3, false, LEASE, 0, List.of(dead), List.of());
    Schedule schedule = new Schedule(plan, null);
    world = schedule.world;
    clients = schedule.clients;
    open(leases, 0);
    world.run(2L * WINDOW);
  }

  /** A tenth of them, and at least one, begin with the payer. */
  void open(int leases, long renewAt) {
    Blob terms = new BalanceTerms(new Amounts(100_00, 100_00), 2 * LEASE).toBlob();
    Route beyond = new Route(List.of(sender, dead, payer), 0, renewAt, true);
    Route behind = new Route(List.of(payer, sender, dead), 0, renewAt, true);
    List<Clients.Request> opens = new ArrayList<>();
    for (int i = 0; i < leases; i++) {
      Route route = 10 * i < leases ? behind : beyond;
      var open = new Command.Open((i + 1) % traders, BalanceRules.NAME, terms, "", route);
      opens.add(clients.ask(i % traders, open));
    }
    assertThat(world.runUntil(WINDOW, () -> opens.stream().allMatch(Clients.Request::isDone)))
        .isTrue();
  }

  long lettersToThePayer(Class<? extends Message> kind) {
    return letters.stream()
        .filter(letter -> letter.to() == payer && kind.isInstance(letter.message()))
        .count();
  }

  void leaveTheDeadHub() {
    world.wires.readers.add(letters::add);
    world.host(dead).retire();
    for (int party = 0; party < dead; party++) {
      clients.ask(party, new Command.CloseChannel(channel(party, dead).id(), "gone"));
    }
  }

  Status.Channel channel(int one, int other) {
    return world.chain.channels().stream()
        .filter(channel -> channel.joins(one, other))
        .findFirst()
        .orElseThrow();
  }

  boolean hasSaidLate(int party) {
    return letters.stream()
        .anyMatch(
            letter ->
                letter.from() == party
                    && letter.message() instanceof CreditMessage.Grant grant
                    && grant.rounds() == CreditMessage.LATE);
  }

  /** Whether a party's saved records show no proxy in its channel with a neighbour. */
  boolean isRepaid(int party, int neighbour) {
    var disk = world.host(party).keepers.disk;
    long reads = disk.reads;
    var view = world.host(party).views().channel(channel(party, neighbour).id());
    disk.reads = reads;
    return requireNonNull(view).proxies() == 0;
  }

  /** How many blocks it takes until both sides of each live channel are repaid. */
  long blocksToRepay() {
    long began = world.height();
    assertThat(
            world.runUntil(
                3L * WINDOW,
                () ->
                    IntStream.rangeClosed(0, sender)
                        .filter(party -> party != payer)
                        .allMatch(party -> isRepaid(payer, party) && isRepaid(party, payer))))
        .isTrue();
    return world.height() - began;
  }
}
