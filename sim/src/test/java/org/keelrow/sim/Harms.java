package org.keelrow.sim;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;

/**
 * Promise 11's bounds, worked out from the messages and the ledger. Those that count blocks, or
 * what a restart forgets, are checked only in calm weather.
 */
final class Harms {
  private record Place(int hub, Hash lease) {}

  private record Link(int neighbour, int hub) {}

  private final World world;
  private final Clients clients;
  private final Params params;

  private final Map<Place, LeaseTerms> passedOn = new HashMap<>();
  private final Set<Place> funded = new HashSet<>();

  /** An offer may leave before its hub has saved such a lease's term. */
  private final Set<Place> completed = new HashSet<>();

  private final Set<Place> handedOff = new HashSet<>();
  private final Map<Place, LeaseVersion.Closed> signedCloses = new HashMap<>();

  /**
   * The height of the first offer over each link, and the torn opens that the hub claimed since.
   */
  private final Map<Link, Long> firstOffer = new HashMap<>();

  private final Map<Link, Integer> tornClaims = new HashMap<>();

  Harms(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    params = world.plan.params();
  }

  void watch() {
    world.chain.watchers.add(_ -> checkReserves());
    if (world.plan.weather() == Plan.Weather.CALM) {
      world.wires.readers.add(this::onDelivered);
      world.wires.gates.add(this::onSent);
      world.chain.readers.add(this::onSubmission);
      world.chain.watchers.add(this::onBlock);
    }
  }

  /** No open between honest ends gave up while a sound path through one honest hub was untried. */
  void checkPaths() {
    for (Clients.Request request : clients.requests) {
      if (world.plan.weather() == Plan.Weather.CALM
          && !world.plan.tight()
          && request.command instanceof Command.Open open
          && open.route().via().isEmpty()
          && world.plan.isHonest(request.account)
          && world.plan.isHonest(open.peer())
          && request.outcome instanceof Reply.Failed failed
          && failed.code() == Refusal.NO_PATH) {
        for (int hub : world.plan.hubAccounts()) {
          Check.HARM_BOUNDED.that(
              !isSound(hub) || wasTried(hub, request.contract()),
              "hub %d was never tried for %s",
              hub,
              request);
        }
      }
    }
  }

  /** Each armed lease, and each open channel that carries one, needs a bond and a fee. */
  private void checkReserves() {
    for (int hub : world.plan.hubAccounts()) {
      if (world.plan.isPoor(hub)) {
        Set<Object> windows = new HashSet<>();
        for (LeaseView lease : world.host(hub).leases()) {
          if (lease.term() != null && lease.verdict() == null) {
            windows.add(lease.address());
            lease.terms().channels().subList(lease.position() - 1, lease.position() + 1).stream()
                .filter(channel -> world.chain.channel(channel).isUsable())
                .forEach(windows::add);
          }
        }
        Status.Balance balance = world.chain.balance(hub);
        Check.HARM_BOUNDED.that(
            balance.free() + balance.bonded() >= windows.size() * (params.fee() + params.bond()),
            "%s cannot pay for %s",
            balance,
            windows);
      }
    }
  }

  private void onDelivered(Wires.Letter letter) {
    if (letter.message() instanceof ChannelMessage.Propose(_, var proposal)) {
      proposal.changes().forEach(change -> funded.add(new Place(letter.to(), change.lease())));
    } else if (letter.message() instanceof LeaseMessage.Complete(var terms, var signed)
        && signed.version() instanceof LeaseVersion.Active
        && signed.isComplete(
            world.network.id(),
            party -> Stamps.SCHEME.verifier(Stamps.keyOf(party).publicKey()),
            terms)) {
      completed.add(new Place(letter.to(), terms.address()));
    } else if (letter.message() instanceof LeaseMessage.Offer) {
      firstOffer.putIfAbsent(new Link(letter.from(), letter.to()), world.height());
    }
  }

  private boolean onSent(Wires.Letter letter) {
    int hub = letter.from();
    if (!isAnHonestHub(hub)) {
      return true;
    }
    if (letter.message() instanceof LeaseMessage.Offer offer
        && MandateCheats.opens(offer.draft())) {
      Place place = new Place(hub, offer.terms().address());
      if (passedOn.putIfAbsent(place, offer.terms()) == null) {
        checkAdmission(place, offer.terms());
      }
    } else if (letter.message() instanceof LeaseMessage.Signatures(var terms, var signed)
        && signed.version() instanceof LeaseVersion.Closed closed
        && signedCloses.putIfAbsent(new Place(hub, terms.address()), closed) == null) {
      Check.HARM_BOUNDED.that(
          closed.asOf() >= world.height() - 3L * world.window() - 1,
          "hub %d waived its interest since block %d by %s",
          hub,
          closed.asOf(),
          closed);
    }
    return true;
  }

  private void checkAdmission(Place place, LeaseTerms terms) {
    Link link = linkOf(place.hub, terms);
    // At least the neighbour's credit: all of its leases that the hub ever held complete.
    long credit = 0;
    for (var other : passedOn.entrySet()) {
      if (other.getKey().hub == place.hub
          && linkOf(place.hub, other.getValue()).equals(link)
          && (wasArmed(other.getKey()) || completed.contains(other.getKey()))) {
        credit += other.getValue().total();
      }
    }
    Check.HARM_BOUNDED.that(
        funded.contains(place) || terms.total() <= credit,
        "hub %d went on with lease %s, for which nobody had locked anything",
        place.hub,
        place.lease);
    // A held-back offer was admitted up to a window earlier, and a block's claims count a block on.
    boolean samePeriod = world.height() < firstOffer.getOrDefault(link, 0L) + params.lease() - 1;
    Check.HARM_BOUNDED.that(
        !samePeriod
            || world.height() > terms.armBy() - world.window() + 1
            || tornClaims.getOrDefault(link, 0) <= 64 + 16 + (credit + terms.total()) / 50_000,
        "hub %d took lease %s from a neighbour whose torn opens had cost it %d fees",
        place.hub,
        place.lease,
        tornClaims.getOrDefault(link, 0));
  }

  private void onSubmission(Submission submission) {
    if (submission instanceof Tx tx) {
      for (Item item : tx.items()) {
        if (item instanceof Item.HandOff handOff) {
          handedOff.add(new Place(tx.sender(), handOff.terms().address()));
        } else if (item instanceof Item.FastHandOff handOff) {
          handedOff.add(new Place(tx.sender(), handOff.terms().address()));
        }
      }
    }
  }

  private void onBlock(Block block) {
    for (Status status : block.statuses()) {
      if (status instanceof Status.Lease lease
          && lease.shown() == null
          && lease.unjudged() == null
          && lease.window() != null
          && isAnHonestHub(lease.window().sender())) {
        LeaseTerms terms = world.archive.terms(lease.address());
        tornClaims.merge(linkOf(lease.window().sender(), terms), 1, Integer::sum);
      }
    }
    passedOn.forEach(this::checkHandOff);
  }

  /** A block after the last at which the hub may send it. */
  private void checkHandOff(Place place, LeaseTerms terms) {
    var held = world.defences.termsSaved(place.hub, place.lease).lastEntry();
    LeaseVersion.Closed close = signedCloses.get(place);
    boolean due =
        held != null
            && (world.height() == held.getValue().deadline() - world.window() / 2 + 1
                || (close != null && world.height() == close.asOf() + 5L * world.window() + 1));
    if (due && !handedOff.contains(place)) {
      LeaseView lease = world.host(place.hub).views().lease(place.lease);
      boolean canPay =
          terms.channels().stream()
              .allMatch(
                  id ->
                      world.chain.channel(id).isUsable()
                          && world.chain.channel(id).holds() >= terms.total());
      Status.Lease status = world.chain.ledger.lease(place.lease);
      Check.HARM_BOUNDED.that(
          lease == null || lease.verdict() != null || status != null || !canPay,
          "hub %d has not sent its hand-off of %s",
          place.hub,
          String.valueOf(lease));
    }
  }

  private boolean wasArmed(Place place) {
    return !world.defences.termsSaved(place.hub, place.lease).isEmpty()
        || !world.defences.termsShown(place.lease).isEmpty();
  }

  /** It is honest, its price is as at genesis, and its channels are open and as full as ever. */
  private boolean isSound(int hub) {
    return world.plan.isHonest(hub)
        && clients.requests.stream()
            .noneMatch(
                request -> request.account == hub && request.command instanceof Command.Publish)
        && world.chain.channels().stream()
            .filter(channel -> channel.accounts().contains(hub))
            .allMatch(channel -> channel.isUsable() && channel.withdrawn().total() == 0);
  }

  private boolean wasTried(int hub, Hash contract) {
    return world.archive.leases.values().stream()
        .anyMatch(terms -> terms.contract().equals(contract) && terms.parties().contains(hub));
  }

  private boolean isAnHonestHub(int account) {
    return world.plan.isHub(account) && world.plan.isHonest(account);
  }

  private static Link linkOf(int hub, LeaseTerms terms) {
    List<Integer> path = terms.parties();
    return new Link(path.get(path.indexOf(hub) - 1), hub);
  }
}
