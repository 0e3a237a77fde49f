package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.keeper.client.Takeover;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;

/**
 * One seeded run of a node's log among faults. No save may be lost, and once the faults end the log
 * must go on, at the keepers that are wanted.
 */
final class Simulation {
  static final int MOST_KEEPERS = 8;

  /** The kind repeats after so many seeds, and is {@link Kind#DISKS} for the first. */
  static final int KINDS = 8;

  /** Those beyond the keepers' are for copies of the node. */
  static final int MACHINES = MOST_KEEPERS + 3;

  private static final boolean TRACES = Boolean.getBoolean("keeper.trace");
  private static final int FAULT_MILLIS = 25_000;
  private static final int RECOVERY_MILLIS = 90_000;

  enum Kind {
    /** Up to half the disks are old, lost or damaged at once, or fewer beside a liar. */
    DISKS,
    /** The same, while the list of keepers changes. */
    CHANGES,
    /** The same, from a log with no list that three keepers hold. */
    UPGRADE,
    /** Any number of disks are lost, and keepers are gone for good. An operator must step in. */
    DISASTER
  }

  final SimClock clock;
  final Kind kind;
  final SavedLog log = new SavedLog();
  final List<SimKeeper> keepers;
  final List<SimCache.Image> backups = new ArrayList<>();

  /** Whether a silent connection is soon closed, so that nobody waits for its other end. */
  final boolean noticesSilence;

  List<Endpoint> wanted = List.of();
  boolean closedInGoodOrder = true;
  boolean nodeIsAway;
  int epochsSigned;

  /** Those that a start signed anew, since a liar had given a keeper entries that it lacked. */
  int epochsAfterLeaks;

  private final List<Pipe> pipes;
  private final List<SimNode> nodes = new ArrayList<>();

  private int shortestList = Membership.MOST;

  Simulation(long seed) {
    clock = new SimClock(seed);
    kind =
        List.of(
                Kind.DISKS,
                Kind.DISKS,
                Kind.DISKS,
                Kind.DISKS,
                Kind.CHANGES,
                Kind.CHANGES,
                Kind.UPGRADE,
                Kind.DISASTER)
            .get((int) (seed % KINDS));
    noticesSilence = clock.percent(50);
    pipes = Stream.generate(() -> new Pipe(clock)).limit(MACHINES * MACHINES).toList();
    int listed = kind == Kind.UPGRADE ? clock.between(3, 4) : clock.percent(70) ? 4 : 6;
    keepers =
        IntStream.range(0, kind == Kind.DISKS ? listed : MOST_KEEPERS)
            .mapToObj(index -> new SimKeeper(this, index))
            .toList();
    want(keepers.stream().limit(listed).map(each -> each.endpoint).toList());
    wanted.forEach(each -> keeper(each).bad = true);
    if (kind != Kind.DISASTER && clock.percent(50)) {
      SimKeeper liar = keeper(clock.oneOf(wanted));
      liar.liar = new SimLiar(this, liar);
    }
  }

  void begin() {
    if (kind == Kind.UPGRADE) {
      writeOldLog();
    }
    keepers.forEach(SimKeeper::start);
    Blob note = new Blob(LastSave.ofNewLog(CheapSignatures.KEY.id(), wanted).encode());
    startNode(MOST_KEEPERS, SimCache.Image.EMPTY.withNote(kind == Kind.UPGRADE ? null : note));
    clock.everyTick(this::supervise);
  }

  /** Returns how many entries were saved among the faults. */
  long run() {
    begin();
    Faults faults = new Faults(this, clock);
    int longestGap = clock.oneOf(List.of(500, 1500, 3000));
    while (clock.now() < FAULT_MILLIS) {
      clock.runFor(clock.between(0, longestGap));
      faults.strike();
    }
    long saved = log.saved().seq();
    if (kind == Kind.DISASTER) {
      recoverByHand();
    } else if (kind == Kind.DISKS && isListed() && clock.percent(30)) {
      keepers.stream().flatMap(each -> Stream.ofNullable(each.liar)).forEach(faults::mislead);
    }
    requireProgress();
    return saved;
  }

  SimKeeper keeper(Endpoint endpoint) {
    return keepers.get(endpoint.address().port());
  }

  Pipe pipe(int from, int to) {
    return pipes.get(from * MACHINES + to);
  }

  /** The copy that started last. */
  SimNode node() {
    return nodes.getLast();
  }

  void startNode(int machine, SimCache.Image disk) {
    nodes.stream().filter(each -> each.machine == machine).forEach(SimNode::crash);
    nodes.removeIf(each -> !each.isAlive());
    backups.add(disk);
    SimCache cache = new SimCache(disk);
    nodes.add(new SimNode(this, machine, cache, Takeover.unasked(CheapSignatures.KEY, cache)));
  }

  void want(List<Endpoint> list) {
    trace("the config names", list);
    wanted = List.copyOf(list);
    shortestList = Math.min(shortestList, list.size());
  }

  /**
   * A node whose disk has no list finds its log only if its config names an honest holder of it.
   */
  List<Endpoint> configFor(SimCache disk) {
    Membership members =
        log.membersAt(disk.end()).isNone() ? log.membersAt(log.saved()) : Membership.NONE;
    boolean namesAHolder =
        wanted.stream()
            .filter(each -> members.includes(each.fingerprint()))
            .map(this::keeper)
            .anyMatch(each -> each.liar == null && !each.bad);
    return members.isNone() || namesAHolder ? wanted : members.keepers();
  }

  boolean hasLiar() {
    return keepers.stream().anyMatch(each -> each.liar != null);
  }

  boolean isListed() {
    return !log.membersAt(log.saved()).isNone();
  }

  /** Whether one more bad disk is within what the keepers promise to bear with no operator. */
  boolean maySpoil(SimKeeper keeper) {
    int listed = kind == Kind.CHANGES ? 4 : shortestList;
    long others = keepers.stream().filter(each -> each.bad && !each.equals(keeper)).count();
    return kind == Kind.DISASTER || others < listed / 2 - (hasLiar() ? 1 : 0);
  }

  boolean mayRefuse() {
    return kind == Kind.DISASTER && !closedInGoodOrder;
  }

  /**
   * A first start needs its operator once half of the keepers that it was planned for are replaced.
   * Returns whether this was one.
   */
  boolean recoversAFirstStart(SimCache disk, Adoption.Verdict verdict) {
    LastSave note = LastSave.decode(CheapSignatures.KEY.id(), disk.lastSave());
    long left = wanted.stream().map(Endpoint::fingerprint).filter(note.keepers()::contains).count();
    boolean isOne =
        verdict == Adoption.Verdict.REFUSE
            && note.isOfNewLog()
            && 2 * left <= note.keepers().size()
            && log.saved().equals(Position.START);
    if (isOne) {
      Recovery found = survey(disk);
      SavedLog.check(found.isNeeded(), "a first start is refused, and recover finds nothing to do");
      disk.noteLastSave(found.decision());
    }
    return isOne;
  }

  void onSaved(Position position) {
    if (!position.equals(log.saved())) {
      log.onSaved(position);
      requireSafe();
    }
  }

  void onChange(SimNode node, Membership members) {
    if (clock.now() < FAULT_MILLIS) {
      new Faults(this, clock).onChange(node, members);
    }
  }

  void trace(Object who, Object what) {
    if (TRACES) {
      System.out.printf("%6d %s: %s%n", clock.now(), who, what);
    }
  }

  /** This fails long before a start happens to ask just those keepers. */
  private void requireSafe() {
    Set<Fingerprint> hiding = new HashSet<>();
    keepers.stream()
        .filter(each -> each.mayHide(log.saved()))
        .forEach(each -> hiding.add(each.endpoint.fingerprint()));
    SavedLog.check(
        hiding.size() < 2 || !log.membersAt(log.saved()).isQuorum(hiding::contains),
        "a quorum would let a node start without a save");
  }

  private boolean supervise() {
    requireSafe();
    if (keepers.stream().anyMatch(each -> each.bad)) {
      Membership members = log.membersAt(log.saved());
      if (keepers.stream()
          .filter(each -> each.bad || members.includes(each.endpoint.fingerprint()))
          .allMatch(SimKeeper::isCurrent)) {
        keepers.forEach(each -> each.bad = false);
      }
    }
    if (nodeIsAway) {
      return true;
    }
    if (nodes.stream().noneMatch(SimNode::isAlive)) {
      startNode(node().machine, node().crash());
    }
    nodes.removeIf(each -> !each.isAlive());
    if (node().serves() && node().writer.isStranded()) {
      startNode(node().machine, node().stopInGoodOrder());
    }
    return true;
  }

  /** Two of three keepers hold each save, and one may have been converted as blank. */
  private void writeOldLog() {
    long epoch = Position.FIRST_SEALED_EPOCH + 1;
    Promise promise = CheapSignatures.KEY.notary().promise(epoch);
    for (int seq = 0; seq < 4; seq++) {
      Draft draft = new Draft(log.positions.getLast(), epoch, 0, Membership.NONE);
      log.onWritten(
          new Entry(
              draft.previous(),
              epoch,
              CheapSignatures.KEY.notary().entry(draft, epoch, new byte[0], new StateDigest())));
    }
    List<Position> heads =
        Stream.generate(() -> new Position(epoch, clock.between(1, 4))).limit(3).toList();
    log.onSaved(heads.stream().sorted().toList().get(1));
    for (int index = hasLiar() ? 0 : clock.between(0, 1); index < heads.size(); index++) {
      List<Entry> tail = log.entriesAfter(0, heads.get(index));
      keepers
          .get(index)
          .images
          .add(
              SimKeeper.Image.of(
                  new Replica.Stored(promise, Position.START, Membership.NONE, tail, false)));
    }
  }

  /** Up to two keepers never come back. The operator replaces them, and recovers if need be. */
  private void recoverByHand() {
    List<Endpoint> next = new ArrayList<>(wanted);
    int gone = clock.between(0, 2);
    for (int index = 0; index < gone; index++) {
      keepers.get(index).crash();
      keepers.get(index).goneForGood = true;
      next.set(index, keepers.get(MOST_KEEPERS - 1 - index).endpoint);
    }
    want(next);
    clock.runFor(30_000);
    if (node().serves() && node().writer.canSave()) {
      return;
    }
    SavedLog.check(gone > 0 || node().refused, "no progress, and no refusal either");
    startNode(node().machine, node().stopInGoodOrder());
    SimCache disk = node().cache;
    Recovery found = survey(disk);
    trace("the operator recovers", found);
    SavedLog.check(found.isNeeded(), "no progress, and recover finds nothing to do");
    // Recover warns after a stop in good order too, but this disk is known to be the latest.
    if (found.mayLoseSaves() && !closedInGoodOrder && !found.note().isFinal()) {
      log.giveUpBeyond(found.reachable());
    }
    SavedLog.check(!log.saved().isAfter(found.reachable()), "recover gives up a save needlessly");
    disk.noteLastSave(found.decision());
    closedInGoodOrder = true;
  }

  private Recovery survey(SimCache disk) {
    return Recovery.survey(
        list -> list.stream().map(this::survey).toList(),
        CheapSignatures.KEY.id(),
        wanted,
        disk.lastSave(),
        disk.watermark());
  }

  private Recovery.Disk survey(Endpoint keeper) {
    KeeperProcess process = keeper(keeper).process;
    return new Recovery.Disk(
        keeper,
        process == null
            ? null
            : process.acceptor.onProbe(CheapSignatures.KEY.id(), new Probe(Probe.CASUAL)));
  }

  /** Once the honest keepers are current, a liar can hold up neither a start nor a save. */
  void requireProgress() {
    setLying(false);
    if (kind == Kind.DISKS && clock.percent(50)) {
      nodeIsAway = true;
      nodes.forEach(SimNode::crash);
      await(
          "no node",
          () ->
              !isListed()
                  || keepers.stream()
                      .allMatch(
                          each ->
                              each.liar != null
                                  || (each.isCurrent() && !each.mayHide(log.saved()))));
      nodeIsAway = false;
    }
    await(
        "a start",
        () ->
            nodes.size() == 1
                && node().serves()
                && node().writer.members().equals(new Membership(wanted))
                && wanted.stream().map(this::keeper).allMatch(SimKeeper::isCurrent));
    setLying(true);
    clock.runFor(hasLiar() ? 3000 : 0);
    startNode(node().machine, clock.percent(50) ? SimCache.Image.EMPTY : node().crash());
    long goal = log.saved().seq() + 8;
    await("saves", () -> log.saved().seq() >= goal);
    Position saved = log.saved();
    await(
        "every keeper",
        () ->
            wanted.stream()
                .map(this::keeper)
                .allMatch(each -> each.liar != null || !each.mayHide(saved)));
  }

  private void setLying(boolean lying) {
    keepers.stream()
        .flatMap(each -> Stream.ofNullable(each.liar))
        .forEach(liar -> liar.relents = !lying);
  }

  void await(String what, BooleanSupplier done) {
    for (long end = clock.now() + RECOVERY_MILLIS; !done.getAsBoolean(); clock.runFor(200)) {
      if (clock.now() > end) {
        throw new AssertionError("no progress with " + what + ": " + nodes + keepers);
      }
    }
  }
}
