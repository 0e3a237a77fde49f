package org.keelrow.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** The cheats' plots that gain them little or nothing, and aim to cost an honest party more. */
final class Harassment {
  private enum Plot {
    NONE,
    BACKDATED_CLOSE,
    WITHHELD_RENEWALS,
    OFFERS_WITH_NO_PROXY,
    TORN_OPENS,
    BLACK_HOLE
  }

  private static final int RENEWALS = 12;
  private static final int TORN_IN_A_BLOCK = 5;

  private final World world;
  private final Clients clients;
  private final Loot loot;
  private final Forgeries forgeries;
  private final Dice dice;
  private final Plot plot;

  /** The leases whose rounds the cheats play in the place of their first end's party. */
  private final Map<Hash, Deque<LeaseVersion>> withheld = new HashMap<>();

  private final Set<Hash> torn = new HashSet<>();

  Harassment(World world, Clients clients, Loot loot, Forgeries forgeries) {
    this.world = world;
    this.clients = clients;
    this.loot = loot;
    this.forgeries = forgeries;
    dice = new Dice(world.plan.seed() + 11);
    Plot drawn = dice.percent(60) ? Plot.NONE : dice.pick(List.of(Plot.values()));
    // It makes over a hundred leases.
    plot = drawn == Plot.TORN_OPENS && dice.percent(60) ? Plot.NONE : drawn;
  }

  void schedule() {
    int cheat =
        plot == Plot.BLACK_HOLE ? world.plan.cheats().getLast() : world.plan.cheats().getFirst();
    boolean trader = !world.plan.isHub(cheat);
    int other = (cheat + 1) % world.plan.traders();
    int hub = dice.pick(world.plan.hubAccounts());
    for (int block = 1; block < Math.min(world.plan.blocks(), 5 * world.window()); block++) {
      if (plot == Plot.TORN_OPENS && trader) {
        world.clock.at(block * Clock.BLOCK + 100, () -> openToTear(cheat, hub, other));
      } else if (plot == Plot.OFFERS_WITH_NO_PROXY && trader && block % 3 == 0) {
        world.clock.at(block * Clock.BLOCK + 100, () -> offerWithNoProxy(cheat, other));
      }
    }
    if (plot == Plot.WITHHELD_RENEWALS && trader) {
      long deadline = 4L * world.window();
      open(cheat, other, new Route(List.of(hub), deadline, deadline, true));
    } else if (plot == Plot.BLACK_HOLE && !trader) {
      Profile.Offer free = new Profile.Offer(0, 1, In.MAX_CENTS);
      Profile profile = new Profile(world.plan.nameOf(cheat), "simulated:1", Hash.ZERO, free);
      clients.ask(cheat, new Command.Publish(profile));
    }
  }

  /** These plots take many blocks, and the cheats' other moves would end their leases first. */
  boolean needsPeace() {
    return (plot == Plot.TORN_OPENS || plot == Plot.WITHHELD_RENEWALS)
        && world.plan.cheats().getFirst() < world.plan.traders()
        && world.height() < 5L * world.window();
  }

  /** Sees each letter to or from a cheat, and says whether it may go on. */
  boolean passes(Wires.Letter letter) {
    return switch (letter.message()) {
      case LeaseMessage.Offer(_, var terms, var draft, _) ->
          plot == Plot.BLACK_HOLE
              ? !MandateCheats.opens(draft) || !swallows(letter, terms)
              : letter.from() != terms.parties().getFirst()
                  || !withheld.containsKey(terms.address());
      case LeaseMessage.Signatures(var terms, var signed)
          when letter.to() == terms.parties().getFirst() && !world.plan.isHonest(letter.to()) -> {
        Deque<LeaseVersion> versions = withheld.get(terms.address());
        if (versions != null && !versions.contains(signed.version())) {
          versions.add(signed.version());
        }
        yield versions == null && !torn.contains(terms.contract());
      }
      case LeaseMessage.Complete(var terms, var signed)
          when signed.version() instanceof LeaseVersion.Active term && term.number() == 1 -> {
        takeOver(terms, term);
        yield true;
      }
      default -> true;
    };
  }

  /** A hub at 0% keeps silent, or says that some other hub declined. */
  private boolean swallows(Wires.Letter letter, LeaseTerms terms) {
    if (world.plan.isHonest(letter.to()) || !world.plan.isHub(letter.to())) {
      return false;
    }
    if (dice.percent(40)) {
      int blamed = dice.below(terms.parties().size());
      var lie = new LeaseMessage.Decline(terms.address(), 1, blamed, Refusal.DECLINED);
      world.clock.after(1, () -> forgeries.send(letter.to(), letter.from(), lie));
    }
    return true;
  }

  private void takeOver(LeaseTerms terms, LeaseVersion.Active term) {
    boolean mine = plot == Plot.BACKDATED_CLOSE || plot == Plot.WITHHELD_RENEWALS;
    if (!mine
        || world.plan.isHonest(terms.parties().getFirst())
        || !term.fits(terms)
        || withheld.putIfAbsent(terms.address(), new ArrayDeque<>()) != null) {
      return;
    }
    if (plot == Plot.BACKDATED_CLOSE) {
      closeInThePast(terms, term);
    } else {
      renewAndWithhold(terms, term);
    }
  }

  /** An early offer that nobody signs, and much later a close of the same date. */
  private void closeInThePast(LeaseTerms terms, LeaseVersion.Active term) {
    List<Long> nothing = Collections.nCopies(terms.hubs(), 0L);
    LeaseVersion close = new LeaseVersion.Closed(terms.stakes().first(), term.from(), nothing);
    at(
        term.from() + world.window() - 1,
        () -> offer(terms, new LeaseVersion.Closed(1, term.from(), nothing)));
    at(term.from() + dice.between(2, 4) * world.window() + 2, () -> forgeries.push(terms, close));
  }

  /** Has renewals to the same deadline signed, and completes one in each block of its last ones. */
  private void renewAndWithhold(LeaseTerms terms, LeaseVersion.Active term) {
    // Or its own party would hand off in good time.
    at(term.deadline() - world.window(), world.host(terms.parties().getFirst())::retire);
    for (int i = 0; i < RENEWALS; i++) {
      LeaseVersion same =
          new LeaseVersion.Active(
              i + 2, term.from(), term.deadline(), term.loans(), term.mandated());
      world.clock.after((i + 1L) * Clock.BLOCK / 2, () -> offer(terms, same));
      at(term.deadline() - RENEWALS + i, () -> completeOne(terms));
    }
  }

  private void completeOne(LeaseTerms terms) {
    // A hub waits longer if its neighbours are not silent.
    var ping = new ChannelMessage.Ping(terms.channels().getFirst(), false);
    forgeries.send(terms.parties().getFirst(), terms.parties().get(1), ping);
    LeaseVersion version = withheld.getOrDefault(terms.address(), new ArrayDeque<>()).poll();
    if (version != null) {
      loot.sign(terms, version, 0)
          .map(signed -> new LeaseMessage.Complete(terms, signed))
          .ifPresent(
              complete ->
                  terms
                      .parties()
                      .forEach(to -> forgeries.send(terms.parties().getFirst(), to, complete)));
    }
  }

  private void openToTear(int first, int hub, int second) {
    for (int i = 0; i < TORN_IN_A_BLOCK; i++) {
      torn.add(open(first, second, Route.via(List.of(hub))));
    }
  }

  /** A contract for one cent. */
  private Hash open(int first, int second, Route route) {
    var params = new BalanceTerms(new Amounts(1, 0), world.plan.blocks() + world.window()).toBlob();
    return clients
        .ask(first, new Command.Open(second, BalanceRules.NAME, params, "", route))
        .contract();
  }

  private void offerWithNoProxy(int first, int second) {
    List<Integer> path = new ArrayList<>(dice.shuffled(world.plan.hubAccounts()));
    path.addFirst(first);
    path.add(second);
    List<Integer> channels =
        IntStream.range(1, path.size())
            .mapToObj(i -> world.chain.directory.neighbours(path.get(i - 1)).get(path.get(i)))
            .toList();
    long now = world.height();
    Amounts stakes =
        new Amounts(dice.between(1, world.chain.channel(channels.get(1)).holds() / 4 + 1), 0);
    LeaseTerms terms = new LeaseTerms(Hash.ZERO, path, channels, stakes, now + world.window(), now);
    var loans = Collections.nCopies(terms.hubs(), new LeaseVersion.Loan(0, 270_000));
    offer(terms, new LeaseVersion.Active(1, now, now + 4L * world.window(), loans));
  }

  private void offer(LeaseTerms terms, LeaseVersion draft) {
    var offer = new LeaseMessage.Offer(world.height(), terms, draft, 0);
    if (world.plan.isHonest(terms.parties().get(1))) {
      forgeries.send(terms.parties().getFirst(), terms.parties().get(1), offer);
    } else {
      world.wires.deliver(
          new Wires.Letter(terms.parties().getFirst(), terms.parties().get(1), offer));
    }
  }

  /** By the clock, and only while the cheats are sure to be active. */
  private void at(long height, Runnable move) {
    long when = world.clock.now() + (height - world.height()) * Clock.BLOCK;
    if (height > world.height() && when < world.plan.blocks() * Clock.BLOCK) {
      world.clock.at(when, move);
    }
  }
}
