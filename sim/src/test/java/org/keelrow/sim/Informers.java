package org.keelrow.sim;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * One keeper of each honest party works for the cheats. It gives them all that it can read of every
 * write, saved or not, and tells them when to bring its node down.
 */
final class Informers {
  /** Nearly as far as a party lets a version's number jump. */
  private static final int JUMP = 60;

  /** What the cheats do when a party next writes a record. */
  private enum Strike {
    /** The node restarts, and only the informer has the write. */
    LOSE_THE_WRITE,
    /** The node goes away once it has acted, and they claim what its keepers cannot beat. */
    STRAND,
    /** The same, but it first restarts just as the write is saved. */
    RESTART_AND_STRAND
  }

  private final World world;
  private final Loot loot;
  private final Claims claims;
  private final Forgeries forgeries;
  private final Dice dice;
  private final int percent;
  private final List<Strike> strikes;

  /** The one kind of record that they go for in this schedule. */
  private final Records.Kind target;

  /** By the record's key. */
  private final Map<Blob, Strike> planned = new HashMap<>();

  private final Map<Blob, Answer> lastRead = new HashMap<>();

  /** Leases that their first ends armed, and then forgot that they had. */
  private final Set<Hash> armedInSecret = new HashSet<>();

  private int strikesLeft = 3;

  Informers(World world, Loot loot, Claims claims, Forgeries forgeries) {
    this.world = world;
    this.loot = loot;
    this.claims = claims;
    this.forgeries = forgeries;
    dice = new Dice(Long.reverse(world.plan.seed()));
    boolean mayCrash = world.plan.hasInformers() && world.plan.weather() != Plan.Weather.CALM;
    target = dice.pick(List.of(Records.Kind.CHANNEL, Records.Kind.LEASE, Records.Kind.CONTRACT));
    percent = mayCrash ? dice.oneOf(10, 30, 70) : 0;
    strikes = isStormy() ? dice.some(List.of(Strike.values())) : List.of(Strike.LOSE_THE_WRITE);
  }

  void schedule() {
    if (world.plan.hasInformers()) {
      world.honest().forEach(host -> host.keepers.readers.add(this::read));
      world.wires.readers.add(this::onDelivery);
    }
  }

  /** Has a victim accept the state as it is, under a number that later versions will not reach. */
  void onBlock() {
    if (!strikes.contains(Strike.LOSE_THE_WRITE)) {
      return;
    }
    if (strikesAt(Records.Kind.CONTRACT)) {
      dice.recent(loot.seen.contracts.values())
          .ifPresent(terms -> jump(terms, Strike.LOSE_THE_WRITE));
    } else if (strikesAt(Records.Kind.CHANNEL)) {
      jump(dice.pick(world.chain.channels()));
    }
  }

  /** Sees each letter to or from a cheat, and says whether it may go on. */
  boolean passes(Wires.Letter letter) {
    boolean fromVictim = world.plan.isHonest(letter.from());
    switch (letter.message()) {
      case LeaseMessage.Signatures signatures -> {
        return fromVictim || !armedInSecret.contains(signatures.lease());
      }
      case ChannelMessage.Propose(_, var proposal) when fromVictim -> {
        for (Change change : proposal.changes()) {
          if (change.pays() != null && armedInSecret.remove(change.lease())) {
            world.trace.log("cheats", "refund a lease that they hold armed:", change.lease());
            forgeries.answer(letter, true);
            inTime(Clock.BLOCK, () -> claims.handOff(loot.seen.terms(change.lease())));
            return false;
          }
        }
      }
      case ContractMessage.Propose propose
          when fromVictim && isStormy() && strikesAt(Records.Kind.CONTRACT) -> {
        // A refused step is reported as failed once a higher version counts.
        forgeries.answer(letter, false);
        Optional.ofNullable(loot.seen.contracts.get(propose.contract()))
            .ifPresent(terms -> inTime(101, () -> jump(terms, Strike.STRAND)));
        return false;
      }
      default -> {}
    }
    return true;
  }

  /** The receiver of each of these is the last to sign. */
  private void onDelivery(Wires.Letter letter) {
    int victim = letter.to();
    if (world.plan.isHonest(letter.from()) || !world.plan.isHonest(victim)) {
      return;
    }
    switch (letter.message()) {
      case ChannelMessage.Propose propose when strikesAt(Records.Kind.CHANNEL) ->
          plan(Records.key(victim, Records.Kind.CHANNEL, propose.channel()), dice.pick(strikes));
      case ContractMessage.Propose propose when strikesAt(Records.Kind.CONTRACT) ->
          plan(Records.key(victim, Records.Kind.CONTRACT, propose.contract()), dice.pick(strikes));
      case LeaseMessage.Signatures(var terms, _)
          when terms.parties().getFirst() == victim && strikesAt(Records.Kind.LEASE) ->
          plan(Records.key(victim, Records.Kind.LEASE, terms.address()), dice.pick(strikes));
      default -> {}
    }
  }

  private void jump(ContractTerms terms, Strike strike) {
    Side side = cheatAmong(terms.first(), terms.second());
    List<Cosigned<ContractVersion>> complete = loot.ofContract(terms);
    if (side == null || complete.isEmpty()) {
      return;
    }
    int victim = terms.account(side.other());
    byte[] key = Records.key(victim, Records.Kind.CONTRACT, terms.address());
    ContractVersion base =
        lastRead.get(new Blob(key)) instanceof Answer.OnContract(var read)
            ? read.body()
            : complete.getLast().body();
    ContractVersion same =
        new ContractVersion(
            base.contract(),
            farAbove(base, side),
            base.number(),
            base.lease(),
            false,
            0,
            base.state());
    int cheat = terms.account(side);
    plan(key, strike);
    forgeries.send(
        cheat,
        victim,
        new ContractMessage.Propose(
            0, new Proposal<>(same, List.of(), forgeries.sign(cheat, same))));
  }

  private void jump(Status.Channel channel) {
    Side side = cheatAmong(channel.first(), channel.second());
    if (side == null) {
      return;
    }
    List<Cosigned<ChannelVersion>> complete = loot.ofChannel(channel.id());
    ChannelVersion base =
        complete.isEmpty() ? ChannelVersion.initial(channel.id()) : complete.getLast().body();
    ChannelVersion same =
        new ChannelVersion(
            channel.id(),
            farAbove(base, side),
            base.number(),
            base.net(),
            base.locked(),
            base.root());
    int cheat = channel.accounts().get(side.ordinal());
    int victim = channel.accounts().get(side.other().ordinal());
    plan(Records.key(victim, Records.Kind.CHANNEL, channel.id()), Strike.LOSE_THE_WRITE);
    forgeries.send(
        cheat,
        victim,
        new ChannelMessage.Propose(
            0, new Proposal<>(same, List.of(), forgeries.sign(cheat, same))));
  }

  private void plan(byte[] key, Strike strike) {
    planned.putIfAbsent(new Blob(key), strike);
  }

  private void read(Write write) {
    Blob key = new Blob(write.key());
    Answer answer = Keepers.readablePart(write);
    if (answer != null) {
      loot.seen.note(answer);
      lastRead.put(key, answer);
    }
    Strike strike = planned.remove(key);
    if (strike != null) {
      world.clock.after(0, () -> strike(key, strike));
    }
  }

  private void strike(Blob key, Strike strike) {
    Host victim = world.host(Records.account(key.bytes()));
    long away = (world.window() + 4L) * Clock.BLOCK;
    if (strikesLeft == 0 || ticksLeft() <= away) {
      return;
    }
    strikesLeft--;
    world.trace.log("cheats", "strike " + victim + ":", strike);
    if (strike == Strike.LOSE_THE_WRITE) {
      victim.kill();
      victim.start();
      useLater(lastRead.get(key));
      return;
    }
    if (strike == Strike.RESTART_AND_STRAND) {
      victim.crashAfter(0, 1);
    }
    world.clock.after(Clock.BLOCK, victim::kill);
    world.clock.after(Clock.BLOCK, () -> claim(lastRead.get(key)));
    world.clock.after(away, victim::start);
  }

  /** Shows it as late as they can, over all that the victim has agreed to since. */
  private void useLater(@Nullable Answer kept) {
    if (kept instanceof Answer.OnLease lease && MandateCheats.opens(lease.version().version())) {
      armedInSecret.add(lease.lease());
    } else {
      inTime(dice.between(ticksLeft() / 2, ticksLeft() - 1), () -> claim(kept));
    }
  }

  private void claim(@Nullable Answer read) {
    switch (read) {
      case Answer.OnChannel(var signed) -> claims.claimChannel(signed);
      case Answer.OnContract(var signed) ->
          Optional.ofNullable(loot.seen.contracts.get(signed.body().contract()))
              .ifPresent(terms -> claims.claimContract(terms, signed.body()));
      case Answer.OnLease(var lease, var signed, _) ->
          claims.handOff(loot.seen.terms(lease), signed);
      case null -> {}
    }
  }

  /** Null unless just one of them is. */
  private @Nullable Side cheatAmong(int first, int second) {
    List<Integer> cheats = world.plan.cheats();
    if (cheats.contains(first) && world.plan.isHonest(second)) {
      return Side.FIRST;
    }
    return cheats.contains(second) && world.plan.isHonest(first) ? Side.SECOND : null;
  }

  private static long farAbove(Cosigned.Version base, Side side) {
    long number = base.number() + JUMP;
    return Side.proposerOf(number) == side ? number : number + 1;
  }

  private boolean strikesAt(Records.Kind kind) {
    return kind == target && strikesLeft > 0 && ticksLeft() > 0 && dice.percent(percent);
  }

  private boolean isStormy() {
    return world.plan.weather() == Plan.Weather.STORMY;
  }

  /** Until the faults stop. */
  private long ticksLeft() {
    return world.plan.blocks() * Clock.BLOCK - world.clock.now();
  }

  private void inTime(long ticks, Runnable move) {
    if (ticks < ticksLeft()) {
      world.clock.after(ticks, move);
    }
  }
}
