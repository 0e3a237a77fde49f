package org.keelrow.keeper.quorum;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/** Decides when a starting node has read enough to go on from the log on its disk. */
public final class Adoption {
  /** How long a keeper that is connected but slow is waited for, once the others are enough. */
  static final int GRACE_TICKS = 20;

  /** For this much of that time it need not be connected yet. */
  private static final int DIALLING_TICKS = 2;

  public enum Verdict {
    AWAIT_QUORUM,
    /** A quorum will not do, since the log has no list or a save that the node knows is missing. */
    AWAIT_ALL,
    ADOPT,
    /** The keepers cannot become current by themselves, and the node can make them so. */
    REINSTATE,
    /** All have answered, and saves may be lost. Only an operator can accept that. */
    REFUSE
  }

  private final Followers followers;

  /** The keepers from which a read has got nowhere. */
  private final Set<Endpoint> failed = new HashSet<>();

  private Restored disk;
  private List<Endpoint> wanted;
  private int graceTicks;
  private int lastSource;

  Adoption(Followers followers, Restored disk, List<Endpoint> wanted) {
    this.followers = followers;
    this.disk = disk;
    this.wanted = wanted;
  }

  public Verdict verdict() {
    Verdict verdict = withoutGrace();
    boolean awaitsSlow =
        graceTicks < GRACE_TICKS
            && followers.all().stream()
                .anyMatch(
                    each ->
                        (each.connected || graceTicks < DIALLING_TICKS)
                            && !each.isReachedBy(disk.end()));
    return goesOn(verdict) && awaitsSlow ? Verdict.AWAIT_QUORUM : verdict;
  }

  /** Where the logs end of the keepers that have promised this epoch. */
  public Map<Endpoint, Position> heads() {
    Map<Endpoint, Position> heads = new LinkedHashMap<>();
    followers.all().stream()
        .filter(Follower::hasPromised)
        .forEach(each -> heads.put(each.endpoint, each.state.head()));
    return heads;
  }

  /** Whether all have promised this epoch, but for those that are lost. */
  public boolean hasHeardAll() {
    return isEveryone(followers.that(Follower::hasPromised));
  }

  /** Whether files that keepers have set aside could show that the node's disk is an old one. */
  private boolean countsOnFilesAside() {
    return followers.all().stream().anyMatch(each -> each.state.filesAside())
        && firstMembers()
            .isHalf(followers.that(each -> each.hasFiles() || each.state.filesAside()));
  }

  /**
   * The next keeper that claims more signed entries. They take turns, since one may be lying, and
   * one that has failed gets no more once the others are enough.
   */
  public Optional<Endpoint> nextSource() {
    List<Follower> all = List.copyOf(followers.all());
    for (int turn = 0; turn < all.size(); turn++) {
      lastSource = (lastSource + 1) % all.size();
      Follower each = all.get(lastSource);
      if (claimsMore(each)
          && !(failed.contains(each.endpoint) && withoutGrace() == Verdict.ADOPT)) {
        return Optional.of(each.endpoint);
      }
    }
    return Optional.empty();
  }

  public void onReadFailed(Endpoint source) {
    failed.add(source);
  }

  /**
   * Whether to go on with this keeper's full copy. A liar can make a true one last for minutes, so
   * it takes a second keeper that could not help, or none other that might.
   */
  public boolean needsCopyFrom(Endpoint source) {
    return verdict() != Verdict.ADOPT
        && (failed.stream().anyMatch(each -> !each.equals(source))
            || followers.all().stream()
                .noneMatch(each -> claimsMore(each) && !each.endpoint.equals(source)));
  }

  private boolean claimsMore(Follower keeper) {
    return keeper.answers() && keeper.state.head().isSealed() && !keeper.isReachedBy(disk.end());
  }

  Restored disk() {
    return disk;
  }

  public List<Endpoint> wanted() {
    return wanted;
  }

  void update(Restored nowOnDisk, List<Endpoint> nowWanted) {
    disk = nowOnDisk;
    wanted = nowWanted;
  }

  void tick() {
    graceTicks += goesOn(withoutGrace()) ? 1 : 0;
  }

  /**
   * The keepers that the epoch's first entry names. Lost ones that the config no longer wants are
   * left out at once, since the rest may be too few to vote them out.
   */
  Membership firstMembers() {
    Membership target = new Membership(wanted);
    List<Endpoint> left =
        disk.members().all().stream()
            .filter(
                each ->
                    !disk.lost().contains(each.fingerprint())
                        || target.includes(each.fingerprint()))
            .toList();
    if (left.isEmpty()) {
      return target;
    }
    return disk.members().isQuorum(new Membership(left)::includes)
        ? disk.members()
        : new Membership(left, wanted);
  }

  private Verdict withoutGrace() {
    Membership members = disk.members();
    Position end = disk.end();
    // A thief with the replaced key could have made up this log, and its list of keepers.
    boolean rekeys = !end.isRekeyed() && isUnderSecondKey();
    if (rekeys && !new Membership(wanted).isQuorum(followers.that(each -> each.isReachedBy(end)))) {
      return Verdict.AWAIT_QUORUM;
    }
    boolean hasLastSave =
        !disk.saved().isAfter(end)
            && followers.all().stream().anyMatch(each -> each.reaches(disk.saved()));
    if (hasLastSave
        && followers.agree(members::isQuorum, each -> each.isCurrent() && each.isReachedBy(end))) {
      return Verdict.ADOPT;
    }
    if (!followers.agree(this::isEveryone, each -> each.isReachedBy(end) || isUnfounded(each))) {
      return members.isNone() || !hasLastSave ? Verdict.AWAIT_ALL : Verdict.AWAIT_QUORUM;
    }
    Membership holders = members.isNone() ? firstMembers() : members;
    boolean intact = hasLastSave && holders.isHalf(followers.that(Follower::hasFiles));
    if (intact && !lacksSecondKeyCopies() && !members.isNone() && disk.lost().isEmpty()) {
      return Verdict.AWAIT_QUORUM; // They catch up with each other.
    }
    boolean isFinal = disk.isFinal() && (disk.sawLoss() || !countsOnFilesAside());
    if (!intact && !isFinal) {
      return Verdict.REFUSE;
    }
    return couldSave() ? Verdict.REINSTATE : Verdict.AWAIT_QUORUM;
  }

  /**
   * Whether a quorum could become current, given that a start vouches for no keeper that is lost.
   * An attempt that cannot be saved would only move the log from under an operator's survey.
   */
  private boolean couldSave() {
    Membership members = firstMembers();
    Predicate<Fingerprint> filled =
        followers.that(
            each ->
                each.hasPromised()
                    && (each.hasFiles() || !disk.lost().contains(each.endpoint.fingerprint())));
    return members.isQuorum(filled)
        || (members.isHalf(filled) && members.isAll(followers.that(Follower::hasPromised)));
  }

  /** Blank keepers copy nothing that is under a replaced key, so they may need the node. */
  private boolean lacksSecondKeyCopies() {
    return isUnderSecondKey()
        && followers.all().stream()
            .anyMatch(each -> each.hasFiles() && !each.state.head().isRekeyed());
  }

  /** A follower's state is only ever of this start's own epoch. */
  private boolean isUnderSecondKey() {
    return followers.all().stream()
        .anyMatch(each -> each.state.promise().epoch() >= Position.FIRST_REKEYED_EPOCH);
  }

  /** Nothing proves a log of release 0.4, so one keeper alone cannot give a new node a past. */
  private boolean isUnfounded(Follower claimant) {
    return disk.isFinal()
        && claimant.hasPromised()
        && !claimant.state.head().isSealed()
        && followers.all().stream()
            .allMatch(each -> each.equals(claimant) || each.state.head().equals(Position.START));
  }

  private boolean isEveryone(Predicate<Fingerprint> these) {
    Predicate<Fingerprint> orLost = these.or(disk.lost()::contains);
    return firstMembers().isAll(orLost)
        && (disk.members().isNone() || disk.members().isAll(orLost));
  }

  private static boolean goesOn(Verdict verdict) {
    return verdict == Verdict.ADOPT || verdict == Verdict.REINSTATE;
  }
}
