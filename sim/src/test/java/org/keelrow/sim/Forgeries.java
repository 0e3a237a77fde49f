package org.keelrow.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.StandardRules;

/** Well-signed messages that no honest party would send, from a cheat to an honest party. */
final class Forgeries {
  private final World world;
  private final Loot loot;
  private final Dice dice;
  private final List<Integer> moves;

  Forgeries(World world, Loot loot) {
    this.world = world;
    this.loot = loot;
    dice = world.dice.fork();
    moves = dice.some(IntStream.range(0, 9).boxed().toList());
  }

  void any() {
    List<LeaseTerms> real =
        loot.seen.leases.values().stream().filter(t -> !t.contract().isZero()).toList();
    dice.recent(real).ifPresent(this::about);
  }

  void about(LeaseTerms terms) {
    switch (dice.pick(moves)) {
      case 0, 1 ->
          dice.any(loot.seen.versionsOfLease(terms.address())).ifPresent(v -> push(terms, v));
      case 2 -> close(terms);
      case 3 -> push(terms, inventedTerm(terms, anyLength()));
      case 4, 5 -> changeProxy(terms, dice.below(terms.hubs() + 1));
      case 6 -> proposeContract(terms, dice.percent(50));
      case 7 -> openCopy(terms);
      default -> release(terms);
    }
  }

  /** Plays a version's round towards every honest party, skipping all of the cheats' own checks. */
  void push(LeaseTerms terms, LeaseVersion version) {
    List<Integer> path = terms.parties();
    for (int i = 0; i < path.size(); i++) {
      int position = i;
      int to = path.get(i);
      if (i > 0) {
        send(path.get(i - 1), to, new LeaseMessage.Offer(world.height(), terms, version, 0));
      }
      world.clock.after(
          dice.between(50, 400),
          () ->
              loot.sign(terms, version, position + 1)
                  .filter(_ -> position + 1 < path.size())
                  .ifPresent(
                      signed ->
                          send(
                              path.get(position + 1),
                              to,
                              new LeaseMessage.Signatures(terms, signed))));
      if (dice.percent(50)) {
        world.clock.after(
            dice.between(400, 900),
            () ->
                loot.sign(terms, version, 0)
                    .ifPresent(
                        signed ->
                            send(path.getFirst(), to, new LeaseMessage.Complete(terms, signed))));
      }
    }
  }

  /** Answers a proposal in the place of the cheat's own party, without reading it. */
  void answer(Wires.Letter letter, boolean accept) {
    int cheat = letter.to();
    List<Objection> objections = List.of(new Objection(0, Refusal.REJECTED));
    if (letter.message() instanceof ChannelMessage.Propose(_, var proposal)) {
      ChannelVersion version = proposal.version();
      List<Signature> removals =
          proposal.changes().stream()
              .filter(change -> change.removal() != null)
              .map(change -> removal(cheat, change.lease()))
              .toList();
      sendSoon(
          cheat,
          letter.from(),
          accept
              ? new ChannelMessage.Accept(version, sign(cheat, version), removals)
              : new ChannelMessage.Refuse(version.channel(), version.number(), objections));
    } else if (letter.message() instanceof ContractMessage.Propose(_, var proposal)) {
      ContractVersion version = proposal.version();
      sendSoon(
          cheat,
          letter.from(),
          accept
              ? new ContractMessage.Accept(version, sign(cheat, version))
              : new ContractMessage.Refuse(version.contract(), version.number(), objections));
    }
  }

  /** Opens another lease on the same path, with any arm-by and deadline. */
  private void openCopy(LeaseTerms model) {
    long now = world.height();
    long armBy = Math.max(0, now + (long) dice.oneOf(-2, 1, 1, 1, 4) * world.window());
    LeaseTerms terms =
        new LeaseTerms(
            model.contract(),
            model.parties(),
            model.channels(),
            model.stakes(),
            armBy,
            world.clock.now());
    List<LeaseVersion.Loan> loans =
        Collections.nCopies(terms.hubs(), new LeaseVersion.Loan(0, 120_000));
    LeaseVersion term =
        new LeaseVersion.Active(
            1, now, now + (long) dice.oneOf(1, 4, 4) * world.window(), loans, dice.percent(50));
    push(terms, term);
    IntStream.rangeClosed(0, terms.hubs())
        .forEach(hop -> world.clock.after(20, () -> changeProxy(terms, hop)));
  }

  private LeaseVersion inventedClose(LeaseTerms terms, long share) {
    long asOf = dice.percent(80) ? world.height() : dice.between(0, world.height());
    List<Long> interest =
        latestTerm(terms)
            .filter(_ -> dice.percent(80))
            .map(term -> term.earnedBy(asOf, terms.total(), Plan.BLOCK_MS))
            .orElseGet(() -> Collections.nCopies(terms.hubs(), (long) dice.oneOf(0, 1, 500)));
    return new LeaseVersion.Closed(share, asOf, interest);
  }

  /** Renews a lease to an earlier deadline than it has, and soon closes it. */
  void shorten(LeaseTerms terms) {
    LeaseVersion term = inventedTerm(terms, 3L * world.window() + 2);
    // Twice, since one round often leaves a version incomplete.
    for (long at : List.of(0L, Clock.BLOCK)) {
      world.clock.after(at, () -> push(terms, term));
      world.clock.after(at + 2 * Clock.BLOCK, () -> close(terms));
    }
  }

  void close(LeaseTerms terms) {
    close(terms, dice.percent(50) ? terms.stakes().first() : dice.between(0, terms.total()));
  }

  void close(LeaseTerms terms, long leftShare) {
    push(terms, inventedClose(terms, leftShare));
  }

  private long anyLength() {
    long most = world.plan.params().lease();
    return dice.percent(60) ? most : dice.between(0, most);
  }

  /** A renewal that may forget interest, overcharge or reuse a number. */
  private LeaseVersion inventedTerm(LeaseTerms terms, long length) {
    long now = world.height();
    Optional<LeaseVersion.Active> last = latestTerm(terms);
    List<LeaseVersion.Loan> loans = new ArrayList<>();
    for (int i = 0; i < terms.hubs(); i++) {
      int hub = i;
      long accrued =
          last.map(term -> term.fineBy(hub, now, terms.total(), Plan.BLOCK_MS)).orElse(0L);
      long rate = last.map(term -> term.loans().get(hub).ratePpm()).orElse(120_000L);
      loans.add(
          new LeaseVersion.Loan(
              dice.percent(90) ? accrued : accrued / 2, dice.percent(80) ? rate : 240_000));
    }
    int number =
        Math.max(1, last.map(LeaseVersion.Active::number).orElse(0) + dice.oneOf(0, 1, 1, 1));

    return new LeaseVersion.Active(
        number, now, now + length, loans, last.filter(LeaseVersion::mandated).isPresent());
  }

  private Optional<LeaseVersion.Active> latestTerm(LeaseTerms terms) {
    return loot.seen.versionsOfLease(terms.address()).stream()
        .filter(version -> version instanceof LeaseVersion.Active && version.fits(terms))
        .map(LeaseVersion.Active.class::cast)
        .reduce((_, later) -> later);
  }

  /** Removes a proxy by a verdict that there may not be, or sets it with some other interest. */
  private void changeProxy(LeaseTerms terms, int hop) {
    changeProxy(terms, hop, null);
  }

  /** Given a party to repay, it swaps the proxy for a stub, or a stub for the proxy that it was. */
  void changeProxy(LeaseTerms terms, int hop, @Nullable Side repaid) {
    int channel = terms.channels().get(hop);
    List<Integer> parties = loot.seen.partiesOf(channel);
    Side side = world.plan.isHonest(parties.getFirst()) ? Side.SECOND : Side.FIRST;
    Side left = parties.getFirst().equals(terms.parties().get(hop)) ? Side.FIRST : Side.SECOND;
    List<Cosigned<ChannelVersion>> complete = loot.ofChannel(channel);
    ChannelVersion base =
        complete.isEmpty()
            ? ChannelVersion.initial(channel)
            : complete.get(Math.max(0, complete.size() - dice.oneOf(1, 1, 1, 2))).body();
    NavigableMap<Integer, Proxy> slots = loot.proxies(base.root());
    int slot =
        slots.entrySet().stream()
            .filter(entry -> entry.getValue().lease().equals(terms.address()))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(slots.isEmpty() ? 0 : slots.lastKey() + 1);
    Proxy old = slots.get(slot);
    Amounts unlocked = old == null ? Amounts.NONE : old.locks(terms);
    Amounts locked = Amounts.NONE;
    long leftGain;
    Change change;
    if (old != null && repaid != null) {
      Proxy proxy =
          old.isStub() ? new Proxy(old.lease(), old.funded(), old.paid()) : old.repaying(repaid);
      locked = proxy.locks(terms);
      leftGain = old.isStub() ? 0 : repaid.pick(terms.stakes().second(), -terms.stakes().first());
      change = new Change(slot, proxy, null, null);
    } else if (old != null && dice.percent(80)) {
      Verdict verdict = inventedVerdict(terms);
      Amounts pays = old.pays(terms, hop, verdict);
      if (pays.total() < unlocked.total()) {
        locked = terms.stakes();
      }
      leftGain = pays.first() + locked.first() - unlocked.first();
      Signature signed = removal(parties.get(side.ordinal()), terms.address());
      change = new Change(slot, old, pays, verdict instanceof Verdict.Closed ? signed : null);
    } else {
      long funded = dice.between(0, 3000);
      Proxy proxy =
          new Proxy(terms.address(), funded, dice.percent(50) ? 0 : dice.between(0, funded));
      locked = proxy.locks(terms);
      leftGain = (old == null ? 0 : old.paid()) - proxy.paid();
      change = new Change(slot, proxy, null, null);
    }
    Amounts more = locked.minus(unlocked);
    Amounts total = base.locked().plus(Amounts.seenBy(left, more.first(), more.second()));
    if (total.covers(Amounts.NONE)) {
      ChannelVersion version =
          new ChannelVersion(
              channel,
              nextNumber(loot.seen.versionsOfChannel(channel), side),
              base.number(),
              base.net() + left.pick(leftGain, -leftGain),
              total,
              loot.rootAfter(base.root(), List.of(change)));
      int from = parties.get(side.ordinal());
      Proposal<ChannelVersion, Change> proposal =
          new Proposal<>(version, List.of(change), sign(from, version));
      send(
          from,
          parties.get(side.other().ordinal()),
          new ChannelMessage.Propose(world.height(), proposal));
    }
  }

  private Verdict inventedVerdict(LeaseTerms terms) {
    List<Long> interest =
        latestTerm(terms)
            .map(term -> term.earnedBy(world.height(), terms.total(), Plan.BLOCK_MS))
            .orElse(List.of());
    Status.Lease status = world.chain.ledger.lease(terms.address());
    if (status != null
        && status.pot() != null
        && status.shown() instanceof LeaseVersion.Active shown) {
      return shown.handedOff(
          status.pot().hop(), status.pot().height(), terms.total(), Plan.BLOCK_MS);
    }
    List<Verdict> verdicts = new ArrayList<>(List.of(new Verdict.Voided()));
    verdicts.add(new Verdict.HandedOff(dice.below(terms.hubs() + 1), interest));
    for (LeaseVersion version : loot.seen.versionsOfLease(terms.address())) {
      if (version instanceof LeaseVersion.Closed closed) {
        verdicts.add(closed.verdict());
      }
    }
    return dice.pick(verdicts);
  }

  /** Moves the contract to this lease, whatever its state, or settles it at any gain. */
  void proposeContract(LeaseTerms lease, boolean settle) {
    ContractTerms terms = loot.seen.contracts.get(lease.contract());
    if (terms == null) {
      return;
    }
    Side side = world.plan.isHonest(terms.first()) ? Side.SECOND : Side.FIRST;
    int from = terms.account(side);
    int to = terms.account(side.other());
    List<Cosigned<ContractVersion>> complete = loot.ofContract(terms);
    ContractVersion base =
        complete.isEmpty() ? ContractVersion.initial(lease.contract()) : complete.getLast().body();
    Blob state =
        base.number() > 0
            ? base.state()
            : StandardRules.BOOK.named(terms.rules()).start(terms.params());
    boolean settles = base.number() > 0 && settle;
    long gain = settles ? dice.between(-lease.stakes().first(), lease.stakes().second()) : 0;
    Step step =
        new Step(
            side,
            world.clock.now(),
            settles ? Step.Kind.SETTLE : Step.Kind.MOVE,
            Blob.EMPTY,
            gain,
            Hash.ZERO);
    Ask ask =
        new Ask(
            step,
            Route.ANY,
            world.height() + (long) dice.oneOf(1, 2) * world.window(),
            Ask.Stage.SENT);
    send(from, to, new ContractMessage.Request(terms, "", ask));
    long number = nextNumber(loot.seen.versionsOfContract(lease.contract()), side);
    ContractVersion version =
        new ContractVersion(
            lease.contract(),
            number,
            base.number(),
            settles ? base.lease() : lease.address(),
            settles,
            gain,
            state);
    List<Step> steps = List.of(settles ? step : step.onto(lease.address()));
    Message propose =
        new ContractMessage.Propose(
            world.height(), new Proposal<>(version, steps, sign(from, version)));
    sendSoon(from, to, propose);
  }

  private void release(LeaseTerms terms) {
    long share = dice.percent(60) ? terms.stakes().first() : dice.between(0, terms.total());
    Release release = new Release(terms.address(), share, world.height() + world.window());
    List<Integer> ends =
        dice.shuffled(List.of(terms.parties().getFirst(), terms.parties().getLast()));
    int from = world.plan.isHonest(ends.getFirst()) ? ends.getLast() : ends.getFirst();
    int to = from == ends.getFirst() ? ends.getLast() : ends.getFirst();
    send(from, to, new LeaseMessage.Releasing(world.height(), release, sign(from, release)));
  }

  /** Mostly the side's next number, and sometimes one that it has used. */
  long nextNumber(Set<? extends Cosigned.Version> versions, Side side) {
    long highest = versions.stream().mapToLong(Cosigned.Version::number).max().orElse(0);
    long next = Side.proposerOf(highest + 1) == side ? highest + 1 : highest + 2;
    return next > 2 && dice.percent(15) ? next - 2 : next;
  }

  Signature sign(int account, Cosigned.Document document) {
    return Stamps.keyOf(account).sign(document.digest(world.network.id()));
  }

  private Signature removal(int account, Hash lease) {
    return Stamps.keyOf(account).sign(SignedLease.removalDigest(world.network.id(), lease));
  }

  private void sendSoon(int from, int to, Message message) {
    world.clock.after(dice.between(30, 100), () -> send(from, to, message));
  }

  /** Anything made in the name of an honest party is thrown away here. */
  void send(int from, int to, Message message) {
    if (world.plan.cheats().contains(from) && world.plan.isHonest(to)) {
      world.trace.log("cheats", "forge the next message", "");
      world.archive.note(message);
      loot.note(message);
      world.wires.deliver(new Wires.Letter(from, to, message));
    }
  }
}
