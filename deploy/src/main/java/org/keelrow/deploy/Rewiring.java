package org.keelrow.deploy;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.keelrow.keeper.admission.Guest;
import org.keelrow.keeper.admission.NameProof;
import org.keelrow.keeper.admission.OfferSettings;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.KeeperCount;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.TomlFiles;
import org.keelrow.node.NodeData;

/**
 * Edits who a machine's processes talk to. Each edit is safe to repeat, and to run beside others.
 */
public record Rewiring(Site site) {
  /**
   * Makes those of a node's keepers that run here serve it, and returns them. They shut out any
   * other identity that they had for its log, and keep its quota. The name is trusted, so it must
   * come from this machine's own files.
   */
  public List<Home> serve(Served node) {
    checkKeepers(node.keepers());
    return EditLock.during(site, () -> addServed(node));
  }

  /** The same for a line that anyone may have sent, which needs its node's consent. */
  public List<Home> serve(Served node, NameProof proof) {
    checkKeepers(node.keepers());
    return EditLock.during(
        site,
        () -> {
          keepersOf(node)
              .forEach(keeper -> ServedLogs.at(keeper).requireConsent(node, proof, Instant.now()));
          return addServed(node, proof.signedAt());
        });
  }

  /** Whether any keeper here has given this node's log to a later identity. */
  public boolean hasShutOut(Served node) {
    return keepers().stream().anyMatch(keeper -> FormerNames.at(keeper).hasShutOut(node));
  }

  boolean hasAnotherIdentityFor(Served node) {
    return served().stream()
        .anyMatch(
            known ->
                known.logId().equals(node.logId())
                    && !known.fingerprint().equals(node.fingerprint()));
  }

  private List<Home> keepersOf(Served node) {
    return keepers().stream().filter(home -> lists(node.keepers(), home.endpoint())).toList();
  }

  private List<Home> addServed(Served node) {
    return addServed(node, Instant.now().getEpochSecond());
  }

  private List<Home> addServed(Served node, long namedAt) {
    List<Home> keepers = keepersOf(node);
    keepers.forEach(keeper -> ServedLogs.at(keeper).requireKeys(node));
    for (Home keeper : keepers) {
      Integer quotaMb =
          node.quotaMb() != null
              ? node.quotaMb()
              : ServedLogs.at(keeper).withLogOf(node).map(Served::quotaMb).orElse(null);
      ServedLogs.at(keeper)
          .withLogOf(node)
          .filter(known -> !known.fingerprint().equals(node.fingerprint()))
          .ifPresent(known -> FormerNames.add(keeper, known, namedAt));
      put(keeper, node.withQuota(quotaMb));
    }
    return keepers;
  }

  /** Gives a node here another list of keepers, and makes those that run here serve it. */
  public List<Home> use(Home node, List<Endpoint> keepers) {
    checkKeepers(keepers);
    return EditLock.during(
        site,
        () -> {
          List<Home> serving = addServed(node.asServed().withKeepers(keepers));
          var _ = saveList(node, keepers);
          return serving;
        });
  }

  /** Only gives it the list. The copy may have an identity that was replaced. */
  void relist(Home node, List<Endpoint> keepers) {
    checkKeepers(keepers);
    var _ = EditLock.during(site, () -> saveList(node, keepers));
  }

  private Home saveList(Home node, List<Endpoint> keepers) {
    ProcessConfig config = node.config();
    new NodeData(config.data()).beforeLeaving(config.keepers());
    save(node, with(config, config.ledger(), keepers, config.serves()));
    moveNewLog(node);
    return node;
  }

  /** Finishes each {@link #use} that was cut short. It must come before any keeper here starts. */
  void moveNewLogs() {
    site.homes().stream().filter(Home::isNode).forEach(this::moveNewLog);
  }

  /**
   * Lets a node that has never saved begin its log at the keepers of its config. Its own disk may
   * be a copy from before its first start, so the keepers that it was planned for must bear it out.
   */
  private void moveNewLog(Home node) {
    ProcessConfig config = node.config();
    NodeData data = new NodeData(config.data());
    data.unbegunLog()
        .filter(note -> !note.equals(note.movedTo(config.keepers())))
        .filter(note -> haveNeverRun(note.keepers()))
        .ifPresent(note -> data.replaceLastSave(note.movedTo(config.keepers()).encode()));
  }

  private boolean haveNeverRun(List<Fingerprint> planned) {
    return !planned.isEmpty()
        && keepers().stream()
            .filter(home -> Files.notExists(home.config().data()))
            .map(home -> home.endpoint().fingerprint())
            .toList()
            .containsAll(planned);
  }

  /** Every node that a keeper here has in its config or has admitted, once for each such keeper. */
  public List<Served> served() {
    return keepers().stream()
        .flatMap(keeper -> ServedLogs.at(keeper).byLog().values().stream())
        .toList();
  }

  List<Home> keepers() {
    return site.homes().stream().filter(home -> home.config().role() == Role.KEEPER).toList();
  }

  /** A log has one identity, and an identity one log. */
  private static void put(Home keeper, Served node) {
    ProcessConfig config = keeper.config();
    List<Served> serves = new ArrayList<>(config.serves());
    serves.removeIf(
        known ->
            known.logId().equals(node.logId()) || known.fingerprint().equals(node.fingerprint()));
    serves.add(node);
    save(keeper, with(config, config.ledger(), config.keepers(), serves));
  }

  /** The nodes that had a quota at a keeper which was retired here, with its successor's card. */
  public List<Served> quotasLeftBy(Endpoint old, Endpoint next) {
    return site.retired().stream()
        .map(home -> ProcessConfig.read(home.retiredFile()))
        .filter(config -> Files.exists(config.identity()))
        .filter(config -> Identity.read(config.identity()).fingerprint().equals(old.fingerprint()))
        .flatMap(config -> config.serves().stream())
        .filter(node -> node.quotaMb() != null)
        .map(node -> node.withKeepers(joined(node, old, next)))
        .toList();
  }

  /** A keeper need not list itself among a node's keepers. */
  private static List<Endpoint> joined(Served node, Endpoint old, Endpoint next) {
    return lists(node.keepers(), old)
        ? swapped(node.keepers(), old, next)
        : Stream.concat(node.keepers().stream(), Stream.of(next)).toList();
  }

  /**
   * Makes one keeper serve a node with its quota, unless that keeper has a quota for it already.
   *
   * @return whether the keeper runs here
   */
  public boolean giveQuota(Fingerprint keeper, Served node) {
    return EditLock.during(
        site,
        () -> {
          Optional<Home> found = keeperWith(keeper);
          found.ifPresent(home -> addQuota(home, node));
          return found.isPresent();
        });
  }

  /** Sets the quota of a node that a keeper here serves, and returns that keeper. */
  public Home setQuota(Fingerprint keeper, Fingerprint node, int megabytes) {
    return EditLock.during(
        site,
        () -> {
          Home home =
              keeperWith(keeper)
                  .orElseThrow(
                      () -> new DeployException("Keeper " + keeper.brief() + " is not here."));
          ServedLogs logs = ServedLogs.at(home);
          Served known =
              logs.withIdentity(node)
                  .filter(logs::isServed)
                  .orElseThrow(
                      () ->
                          new DeployException(
                              "%s does not serve node %s. Run that node's 'keelrow keeper serve' line first."
                                  .formatted(home.name(), node.brief())));
          put(home, known.withQuota(megabytes));
          return home;
        });
  }

  private Optional<Home> keeperWith(Fingerprint identity) {
    return keepers().stream()
        .filter(home -> home.endpoint().fingerprint().equals(identity))
        .findAny();
  }

  private static void addQuota(Home keeper, Served node) {
    Optional<Served> known = ServedLogs.at(keeper).withLogOf(node);
    if (known.map(Served::quotaMb).isEmpty()) {
      put(keeper, known.orElse(node).withQuota(node.quotaMb()));
    }
  }

  /** Makes the keepers here that serve a node stop, and returns them. */
  public List<Home> forget(Fingerprint node) {
    return EditLock.during(site, () -> removeServed(node));
  }

  private List<Home> removeServed(Fingerprint node) {
    Predicate<Served> isIt = served -> served.fingerprint().equals(node);
    List<Home> changed = new ArrayList<>();
    for (Home home : site.homes()) {
      ProcessConfig config = home.config();
      List<Served> serves = new ArrayList<>(config.serves());
      Optional<Served> known = ServedLogs.at(home).withIdentity(node);
      OfferSettings offer = OfferSettings.in(home.folder());
      // It comes first, or the node would apply and be served again. With an offer, even of no
      // places, the keeper still tells a node that is restored from an old backup where it went.
      if (known.isPresent()) {
        FormerNames.add(home, known.get(), 0);
        requireNonNullElse(offer, OfferSettings.NO_PLACES)
            .refusing(known.get().logId())
            .writeIn(home.folder());
      }
      if (serves.removeIf(isIt)) {
        save(home, with(config, config.ledger(), config.keepers(), serves));
      }
      if (known.isPresent()) {
        changed.add(home);
      }
    }
    return changed;
  }

  /** Puts a keeper or replica in an old one's place in every config, and returns those changed. */
  public List<Home> replace(Endpoint old, Endpoint next) {
    return EditLock.during(site, () -> swapEverywhere(old, next));
  }

  private List<Home> swapEverywhere(Endpoint old, Endpoint next) {
    Map<Home, ProcessConfig> edits = new LinkedHashMap<>();
    for (Home home : site.homes()) {
      if (!home.isNode() && lists(List.of(next), old) && home.endpoint().equals(old)) {
        throw new DeployException(
            "Nothing was changed, since %s still listens at %s. Change its 'listen' and restart it. If it has moved to another machine, stop it here and take its folder away."
                .formatted(home.name(), old.address()));
      }
      ProcessConfig config = new LedgerSeats(site).listedInFull(home, old);
      List<Served> serves =
          config.serves().stream()
              .map(node -> node.withKeepers(swapped(node.keepers(), old, next)))
              .toList();
      ProcessConfig edited =
          with(
              config,
              swapped(config.ledger(), old, next),
              config.role() == Role.KEEPER
                  ? movesKnownTo(home, old, next)
                  : swapped(config.keepers(), old, next),
              serves);
      if (!edited.equals(config) && !isReplaced(home.endpoint(), old, next)) {
        edits.put(home, edited);
      }
    }
    edits.forEach(Rewiring::save);
    return List.copyOf(edits.keySet());
  }

  /** An admitted node that is switched off cannot tell its keepers where one of them has gone. */
  private static List<Endpoint> movesKnownTo(Home keeper, Endpoint old, Endpoint next) {
    List<Endpoint> moved = new ArrayList<>(keeper.config().keepers());
    moved.removeIf(card -> card.fingerprint().equals(old.fingerprint()) && !card.equals(next));
    boolean isNews =
        old.fingerprint().equals(next.fingerprint())
            && !keeper.endpoint().fingerprint().equals(next.fingerprint())
            && Guest.allIn(keeper.folder()).stream()
                .anyMatch(one -> lists(one.node().keepers(), next));
    return isNews ? Membership.union(moved, List.of(next)) : moved;
  }

  /**
   * Takes a replaced process out of the site, if it is here, so that it is stopped. Its data stays.
   */
  public Optional<Home> retire(Endpoint old, Endpoint next) {
    return EditLock.during(site, () -> setConfigAside(old, next));
  }

  private Optional<Home> setConfigAside(Endpoint old, Endpoint next) {
    Optional<Home> retired =
        site.homes().stream()
            .filter(home -> !home.isNode() && lists(List.of(old), home.endpoint()))
            .filter(home -> !lists(List.of(next), home.endpoint()))
            .findAny();
    retired.ifPresent(home -> move(home.configFile(), home.retiredFile()));
    return retired;
  }

  static void checkKeepers(List<Endpoint> keepers) {
    if (!KeeperCount.isAllowed(keepers.stream().map(Endpoint::fingerprint).toList())) {
      throw new DeployException("A node has four or six different keepers.");
    }
  }

  static List<Endpoint> swapped(List<Endpoint> endpoints, Endpoint old, Endpoint next) {
    if (endpoints.stream().anyMatch(one -> isReplaced(one, old, next))
        && endpoints.stream().anyMatch(one -> isReplaced(one, next, old))) {
      throw new DeployException(
          next + " already serves beside " + old + ", so it cannot replace it.");
    }
    return endpoints.stream()
        .map(endpoint -> isReplaced(endpoint, old, next) ? next : endpoint)
        .toList();
  }

  /** A process is known by its identity, since it need not listen where others dial it. */
  public static boolean lists(List<Endpoint> cards, Endpoint process) {
    return cards.stream().anyMatch(card -> card.fingerprint().equals(process.fingerprint()));
  }

  /** If a process only moves, nothing but its address tells the old card from the new. */
  private static boolean isReplaced(Endpoint one, Endpoint old, Endpoint next) {
    return old.fingerprint().equals(next.fingerprint())
        ? one.equals(old)
        : one.fingerprint().equals(old.fingerprint());
  }

  private static ProcessConfig with(
      ProcessConfig config, List<Endpoint> ledger, List<Endpoint> keepers, List<Served> serves) {
    return new ProcessConfig(
        config.role(),
        config.name(),
        config.listen(),
        config.identity(),
        config.genesis(),
        config.data(),
        config.proxy(),
        config.threads(),
        ledger,
        keepers,
        serves,
        config.node(),
        config.monitor(),
        config.seat(),
        config.archiveDays(),
        config.standby());
  }

  private static void save(Home home, ProcessConfig config) {
    TomlFiles.change(home.configFile(), home.config(), config);
  }

  private static void move(Path from, Path to) {
    try {
      Files.move(from, to, ATOMIC_MOVE);
      PlainFiles.syncFolder(to.resolveSibling("."));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + to, e);
    }
  }
}
