package org.keelrow.keeper;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.admission.Application;
import org.keelrow.keeper.admission.Guest;
import org.keelrow.keeper.admission.KeeperOffer;
import org.keelrow.keeper.admission.OfferSettings;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.protocol.chain.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which nodes a keeper serves: those of its config, and those that it admits by itself. */
final class Admissions {
  private static final Logger LOG = LoggerFactory.getLogger(Admissions.class);

  /** All places together name half of the accounts that one keeper can follow at the ledger. */
  private static final int ACCOUNTS_OF_A_PLACE =
      Request.Follow.MAX_ACCOUNTS / 2 / OfferSettings.MOST_PLACES;

  private final Path home;
  private final int founders;
  private final LongSupplier freeBytes;
  private final Map<Integer, Guest> guests = new TreeMap<>();
  private List<Served> configured;
  private List<Endpoint> moved = List.of();
  private @Nullable OfferSettings offer;
  private BiConsumer<List<Served>, List<Served>> server = (_, _) -> {};
  private List<Served> served = List.of();
  private long placesTaken;
  private volatile Set<Fingerprint> logsInPlaces = Set.of();
  private volatile boolean open;

  /**
   * @param home the folder of the keeper's config
   * @param founders how many accounts the genesis has
   */
  Admissions(Path home, int founders, List<Served> configured, LongSupplier freeBytes) {
    this.home = home;
    this.founders = founders;
    this.freeBytes = freeBytes;
    this.configured = configured;
    this.offer = OfferSettings.in(home);
    Guest.allIn(home).forEach(guest -> guests.put(guest.account(), guest));
    update();
  }

  /** Gives the server the config's nodes and the admitted ones, now and at each change. */
  synchronized void start(BiConsumer<List<Served>, List<Served>> server) {
    this.server = server;
    update();
  }

  /** Whether strangers may connect. A guest with a new identity comes as one. */
  boolean isOpen() {
    return open;
  }

  /** How many accounts a log may have before its node is told to open nothing. */
  int mostAccounts(Fingerprint log) {
    return logsInPlaces.contains(log) ? ACCOUNTS_OF_A_PLACE : Request.Follow.MAX_ACCOUNTS;
  }

  /** Throws {@link IllegalArgumentException} if a node is listed with two logs. */
  synchronized void configure(List<Served> nodes) {
    var _ = Roster.of(nodes);
    // A node that its owner has just removed is refused by now, and must not apply in between.
    readOffer();
    configured = nodes;
    update();
  }

  /** Where its owner says that other keepers have moved, which no guest that is off can tell. */
  synchronized void noteMoved(List<Endpoint> keepers) {
    moved = keepers;
    update();
  }

  /** By their logs. */
  synchronized Map<Fingerprint, Guest> guests() {
    return guests.values().stream()
        .collect(toMap(guest -> guest.node().logId(), guest -> guest, (first, _) -> first));
  }

  /** Notes whom to ask for a guest's log if the disk is lost, unless it has applied again since. */
  synchronized void noteKeepers(Guest guest, List<Endpoint> keepers) {
    if (guest.equals(guests.get(guest.account()))) {
      keep(new Guest(guest.account(), guest.node().withKeepers(keepers), guest.application()));
    }
  }

  /** Takes in any edit of the offer, or throws {@link ConfigException} and keeps the last. */
  synchronized void readOffer() {
    OfferSettings edited = OfferSettings.in(home);
    if (!Objects.equals(edited, offer)) {
      offer = edited;
      update();
    }
  }

  synchronized KeeperOffer offerTo(Fingerprint node, String refusal) {
    return offer == null
        ? new KeeperOffer("", 0, 0, serves(node), refusal)
        : new KeeperOffer(
            requireNonNullElse(offer.operator(), ""),
            placesLeft(offer),
            offer.quotaMb(),
            serves(node),
            refusal);
  }

  /**
   * Admits a node, and gives why not if it does not.
   *
   * @param listing what the ledger has for the application's party
   */
  synchronized String admit(
      Fingerprint identity, Application application, Status.@Nullable Listing listing) {
    if (serves(identity)) {
      return "";
    }
    if (listing == null) {
      return "no member has sponsored its party yet";
    }
    if (!identity.matches(listing.profile().node().encode())) {
      return "the ledger lists its party under another identity";
    }
    Served node = application.provenFor(identity);
    if (node == null) {
      return "the keys of its log have not signed for it";
    }
    Guest before = guests.get(listing.account());
    if (refuses(node) || (before != null && refuses(before.node()))) {
      return "the keeper's owner has had it forget this node";
    }
    if (configured.stream().anyMatch(other -> clash(node, other))) {
      return "the keeper's config has its log under another identity, which 'keelrow keeper serve' changes";
    }
    if (guests.values().stream()
        .anyMatch(other -> !other.equals(before) && clash(node, other.node()))) {
      return "another party has applied for its log or its identity";
    }
    if (before != null) {
      return node.logId().equals(before.node().logId())
              && node.logKeys().containsAll(before.node().logKeys())
          ? take(listing, application, node.withQuota(before.node().quotaMb()))
          : "its party has a place here for a log with other keys";
    }
    if (offer != null && offer.founders() && listing.account() < founders) {
      return take(listing, application, node);
    }
    return offer != null && placesLeft(offer) > 0
        ? take(listing, application, node.withQuota(offer.quotaMb()))
        : "the keeper has no place left";
  }

  private String take(Status.Listing listing, Application application, Served node) {
    keep(Guest.of(listing.account(), node, application));
    LOG.info("Admitted node {} of {}", node.fingerprint().brief(), listing.profile().name());
    return "";
  }

  private void keep(Guest guest) {
    guest.writeIn(home);
    guests.put(guest.account(), guest);
    update();
  }

  /** All places, filled until they are refused, take at most half of what is free. */
  private int placesLeft(OfferSettings settings) {
    long fit = freeBytes.getAsLong() / 2 / Quotas.mostBytes(settings.quotaMb());
    return (int) Math.max(0, Math.min(settings.places(), fit) - placesTaken);
  }

  private void update() {
    List<Served> admitted =
        guests.values().stream()
            .map(Guest::node)
            .filter(
                node -> !refuses(node) && configured.stream().noneMatch(own -> clash(node, own)))
            .map(this::withMoves)
            .toList();
    logsInPlaces =
        admitted.stream()
            .filter(node -> node.quotaMb() != null)
            .map(Served::logId)
            .collect(toSet());
    served = Stream.concat(configured.stream(), admitted.stream()).toList();
    Set<Fingerprint> ofGuests =
        guests.values().stream().map(guest -> guest.node().logId()).collect(toSet());
    placesTaken =
        served.stream()
            .filter(node -> node.quotaMb() != null && ofGuests.contains(node.logId()))
            .count();
    open = offer != null || !guests.isEmpty();
    server.accept(configured, admitted);
  }

  private Served withMoves(Served node) {
    Membership its = new Membership(node.keepers());
    Stream<Endpoint> moves = moved.stream().filter(card -> its.includes(card.fingerprint()));
    return node.withKeepers(Stream.concat(moves, node.keepers().stream()).toList());
  }

  private boolean serves(Fingerprint identity) {
    return served.stream().anyMatch(node -> node.fingerprint().equals(identity));
  }

  private boolean refuses(Served node) {
    return offer != null && offer.refuses().contains(node.logId());
  }

  /** A log has one identity, and an identity one log. */
  private static boolean clash(Served one, Served other) {
    return one.logId().equals(other.logId()) || one.fingerprint().equals(other.fingerprint());
  }
}
