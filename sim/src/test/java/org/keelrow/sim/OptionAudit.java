package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.rules.StandardRules;

/**
 * Promise 10, from what honest ends send and save: no signature that is worth something stays
 * undecided, no stake stays in a lease that backs nothing, and no lease costs more than was
 * accepted. Where there are faults, each wait counts from their end at the earliest.
 */
final class OptionAudit {
  private record Signed(int account, Hash contract, Side by, long step) {}

  private record Spare(int account, Hash lease) {}

  private final World world;
  private final Clients clients;

  /** The latest version that has each step. */
  private final Map<Signed, ContractVersion> signed = new HashMap<>();

  private final Map<Spare, Long> spareSince = new HashMap<>();
  private final Map<Spare, Long> idleSince = new HashMap<>();

  /** When the last hand-off that the ledger queued for an end expires. */
  private final Map<Spare, Long> queuedUntil = new HashMap<>();

  private final Set<Long> unapprovedMoves = new HashSet<>();
  private final Set<Long> routedMoves = new HashSet<>();
  private final Set<Hash> onceNamed = new HashSet<>();
  private final Map<Hash, Set<LeaseVersion.Active>> offered = new HashMap<>();

  /** By end and contract, the highest version that was saved at the last look. */
  private final Map<List<Object>, Long> lastSeen = new HashMap<>();

  /** By contract, the dearest path that was drafted while its owner asked for one. */
  private final Map<Hash, Long> chosen = new HashMap<>();

  /**
   * By lease, the price of a fenced copy's first try at an open. That copy may read the request
   * only after its successor has ended it. The price excuses no offer of the successor's.
   */
  private final Map<Hash, Long> chosenByAFencedCopy = new HashMap<>();

  OptionAudit(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
  }

  void watch() {
    world.wires.gates.add(this::note);
    world.wires.readers.add(this::noteRoute);
    world.chain.queueReaders.add(this::noteHandOffs);
    world.chain.watchers.add(this::excuseIfFull);
    world.chain.watchers.add(
        block -> {
          if (block.height() % world.window() == 0) {
            traders().forEach(host -> host.contracts().forEach(each -> checkSpares(host, each)));
          }
        });
  }

  private void noteHandOffs(Submission submission) {
    if (submission instanceof Tx tx) {
      for (Item item : tx.items()) {
        if (item instanceof Item.HandOff handOff) {
          queuedUntil.put(new Spare(tx.sender(), handOff.terms().address()), tx.expiry());
        }
      }
    }
  }

  /** An end is not idle while the hand-off that it has sent waits behind a full block. */
  private void excuseIfFull(Block block) {
    if (block.transactions() == world.plan.params().blockCap()) {
      idleSince.replaceAll(
          (spare, since) ->
              block.height() <= queuedUntil.getOrDefault(spare, 0L) ? since + 1 : since);
    }
  }

  private boolean note(Wires.Letter letter) {
    if (world.plan.isHonest(letter.from())) {
      switch (letter.message()) {
        case ContractMessage.Propose(_, var proposal) -> onProposal(letter.from(), proposal);
        case LeaseMessage.Offer offer
            when offer.terms().parties().getFirst() == letter.from()
                && offer.draft() instanceof LeaseVersion.Active term ->
            checkPrice(letter.from(), offer.terms(), term);
        default -> {}
      }
    }
    if (letter.message() instanceof ContractMessage.Request request
        && request.ask().route().equals(Route.ANY)) {
      unapprovedMoves.add(request.ask().step().id());
    }
    return true;
  }

  /** A cheat can also send a move's id with a route, and then it is one that was approved. */
  private void noteRoute(Wires.Letter letter) {
    if (letter.message() instanceof ContractMessage.Request request
        && !request.ask().route().equals(Route.ANY)) {
      routedMoves.add(request.ask().step().id());
    }
  }

  private void onProposal(int account, Proposal<ContractVersion, Step> proposal) {
    ContractVersion version = proposal.version();
    ContractView contract =
        requireNonNull(world.host(account).views().contract(version.contract()));
    if (contract.isOpened()) {
      onceNamed.add(contract.version().lease());
    }
    for (Step step : proposal.changes()) {
      Signed key = new Signed(account, version.contract(), step.by(), step.id());
      if (isWorthSomething(contract, step) && signed.put(key, version) == null) {
        checkAt(due(world.height(), 4), () -> checkDecided(key));
      }
      if (step.isPathOnly()
          && step.by() == Side.SECOND
          && unapprovedMoves.contains(step.id())
          && !routedMoves.contains(step.id())) {
        List<Hash> left =
            spares(world.host(account), contract).stream()
                .map(LeaseView::address)
                .filter(lease -> onceNamed.contains(lease) && !lease.equals(step.lease()))
                .toList();
        Check.NO_IDLE_STAKE.that(
            left.isEmpty() || contract.version().number() != version.base(),
            "%s moved for the other end with its stake still in %s",
            world.host(account),
            left);
      }
    }
  }

  private boolean isWorthSomething(ContractView contract, Step step) {
    ContractRules rules = StandardRules.BOOK.named(contract.terms().rules());
    return switch (step.kind()) {
      case APPLY -> rules.manner(step.operation()) != ContractRules.Manner.MARK;
      case MOVE -> !step.isPathOnly() || !contract.isOpened();
      case SETTLE ->
          world.height()
              < (PortfolioDesks.isOne(contract.terms())
                  ? rules.maturity(
                      contract.terms().params(),
                      contract.version().state(),
                      world.chain.fixings,
                      world.height())
                  : rules.maturity(contract.terms().params()));
    };
  }

  private void checkDecided(Signed step) {
    ContractVersion version = requireNonNull(signed.get(step));
    ContractView contract = world.host(step.account).views().contract(step.contract);
    // The party has claimed in time. Its claim may wait only while blocks spend their whole ration.
    if (contract != null
        && contract.phase() == ContractView.Phase.DISPUTED
        && world.chain.claimOn(step.contract) == null
        && world.chain.rationSpent) {
      checkAt(world.height() + 1, () -> checkDecided(step));
      return;
    }
    Check.OPTIONS_END.that(
        contract == null
            || (world.chain.ledger.contract(step.contract) instanceof Status.Contract status
                && (!status.thawed() || status.shown().number() > version.number()))
            || contract.version().number() > version.base(),
        "%s has signed %s, and the other end can still choose",
        world.host(step.account),
        version);
  }

  private void checkSpares(Host host, ContractView contract) {
    forgetThoseNamedMeanwhile(host, contract.terms().address());
    List<LeaseView> spares = spares(host, contract);
    // A new lease is admitted beside one spare, and then replaces the backing one.
    Check.NO_IDLE_STAKE.that(
        contract.side() == Side.FIRST || !contract.isOpened() || named(spares).size() <= 2,
        "%s has its stake in %s besides the backing lease",
        host,
        spares);
    for (LeaseView lease : spares) {
      Spare key = new Spare(host.account, lease.address());
      long since = spareSince.computeIfAbsent(key, _ -> world.height());
      Check.NO_IDLE_STAKE.that(
          world.height() <= due(since, 20), "%s still has its stake in %s", host, lease);
      boolean mayBeNamed =
          contract.side() == Side.FIRST
              && contract.phase() != ContractView.Phase.FROZEN
              && (contract.pending() || !contract.asks().isEmpty());
      if (mayBeNamed || lease.verdict() != null) {
        idleSince.remove(key);
      } else {
        Check.NO_IDLE_STAKE.that(
            world.height() <= due(idleSince.computeIfAbsent(key, _ -> world.height()), 6),
            "%s has neither closed nor handed off %s",
            host,
            lease);
      }
    }
    if (contract.isOpened()) {
      onceNamed.add(contract.version().lease());
      spareSince.remove(new Spare(host.account, contract.version().lease()));
      idleSince.remove(new Spare(host.account, contract.version().lease()));
    }
  }

  /** A lease may have backed the contract, and been left again, since the last look. */
  private void forgetThoseNamedMeanwhile(Host host, Hash contract) {
    Long seen =
        lastSeen.put(
            List.of(host.account, contract), world.defences.highest(host.account, contract));
    for (Answer saved :
        world
            .defences
            .of(host.account, contract)
            .tailMap(seen == null ? 0 : seen, false)
            .values()) {
      Spare key = new Spare(host.account, ((Answer.OnContract) saved).version().body().lease());
      spareSince.remove(key);
      idleSince.remove(key);
    }
  }

  /** Those that came after the open, whose own tries are not limited in number. */
  private List<LeaseView> named(List<LeaseView> spares) {
    return spares.stream().filter(lease -> onceNamed.contains(lease.address())).toList();
  }

  private static List<LeaseView> spares(Host host, ContractView contract) {
    return contract.leases().stream()
        .filter(lease -> !lease.equals(contract.version().lease()))
        .map(lease -> requireNonNull(host.views().lease(lease)))
        .filter(lease -> lease.term() != null)
        .filter(lease -> lease.verdict() == null || lease.verdict() instanceof Verdict.HandedOff)
        .toList();
  }

  /** A price that a re-route names counts for the leases that it began, and once it is done. */
  private void checkPrice(int account, LeaseTerms terms, LeaseVersion.Active term) {
    Hash contract = terms.contract();
    Hash lease = terms.address();
    boolean isNew = !offered.containsKey(lease);
    offered.computeIfAbsent(lease, _ -> new HashSet<>()).add(term);
    long price = mostPaidUnder(account, terms, term);
    long accepted = 0;
    for (Clients.Request request : clients.requests) {
      if (request.account != account) {
        continue;
      }
      boolean began = isNew && !request.hasEnded();
      switch (request.command) {
        case Command.AcceptRate accept when accept.contract().equals(contract) ->
            accepted = Math.max(accepted, accept.ratePpm());
        case Command.Reroute reroute when reroute.contract().equals(contract) -> {
          long named = requireNonNullElse(reroute.scope().ratePpm(), 0L);
          if (began) {
            chosen.merge(lease, named, Math::max);
          } else if (request.isDone() || !request.hasEnded()) {
            accepted = Math.max(accepted, named);
          }
        }
        case Command.Open _
            when (began || (isNew && leavesWithTheOutcome(terms, request)))
                && request.contract().equals(contract) ->
            chosen.merge(contract, price, Math::max);
        case Command.Open _
            when world.host(account).fencedCopyIsSending()
                && terms.nonce() == 0
                && request.contract().equals(contract) -> {
          if (isNew) {
            chosenByAFencedCopy.putIfAbsent(lease, price);
          }
          accepted = Math.max(accepted, chosenByAFencedCopy.getOrDefault(lease, 0L));
        }
        default -> {}
      }
    }
    accepted = Math.max(accepted, chosen.getOrDefault(lease, 0L));
    long most = Math.max(accepted, chosen.getOrDefault(contract, 0L)) + world.plan.rateRisePpm();
    Check.PRICE_HELD.that(
        price <= most,
        "%s offers %d for %s, and accepted at most %d",
        world.host(account),
        price,
        terms,
        most);
  }

  /** A party that wakes lets out all that was saved meanwhile at once, and its replies first. */
  private boolean leavesWithTheOutcome(LeaseTerms terms, Clients.Request open) {
    return terms.nonce() == 0
        && open.endedAt == world.clock.now()
        && terms.armBy() < world.height();
  }

  /** Each hub's highest rate from the held term up to this draft, added up. */
  private long mostPaidUnder(int account, LeaseTerms terms, LeaseVersion.Active draft) {
    Long held = world.defences.of(account, terms.address()).lowerKey(LeaseVersion.CLOSED_RANK);
    long from = held == null ? draft.rank() : Math.min(held, draft.rank());
    long sum = 0;
    for (int hub = 0; hub < terms.hubs(); hub++) {
      long highest = 0;
      for (LeaseVersion.Active term : requireNonNull(offered.get(terms.address()))) {
        if (term.rank() >= from && term.rank() <= draft.rank()) {
          highest = Math.max(highest, term.loans().get(hub).ratePpm());
        }
      }
      sum += highest;
    }
    return sum;
  }

  /** So many windows after a height, and time for a transaction to land. */
  private long due(long since, int windows) {
    return world.plan.weather() == Plan.Weather.CALM
        ? since + (long) windows * world.window() + 3
        : Math.max(since, world.plan.blocks()) + (windows + 2L) * world.window();
  }

  private void checkAt(long height, Runnable check) {
    world.clock.after(
        Math.max(1, height - world.height()) * Clock.BLOCK,
        world.height() >= height ? check : () -> checkAt(height, check));
  }

  private Stream<Host> traders() {
    return world.honest().stream().filter(host -> !world.plan.isHub(host.account));
  }
}
