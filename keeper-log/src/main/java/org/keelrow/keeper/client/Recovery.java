package org.keelrow.keeper.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * What the disks of a node and its keepers hold, for an operator whose node cannot start. Nothing
 * that the keepers say here is proven, but a start goes on only once it has read that much.
 *
 * @param members the keepers that vote on the latest log that was found
 * @param onDisk where the log on the node's own disk ends
 * @param lastSave how far the node knows its log to have been saved
 * @param isSuperseded whether the ledger names a recovery that these disks lack
 */
public record Recovery(
    List<Disk> keepers,
    Membership members,
    Position onDisk,
    Position lastSave,
    LastSave note,
    boolean isSuperseded) {
  /**
   * @param summary null if the keeper is absent
   */
  public record Disk(Endpoint keeper, @Nullable Summary summary) {}

  /** Asks each keeper once, and fences nobody. */
  public static Recovery survey(
      Transport transport,
      Fingerprint log,
      List<Endpoint> wanted,
      byte @Nullable [] note,
      byte @Nullable [] watermark) {
    try (var calls = new KeeperCalls(transport, log)) {
      return survey(calls::ask, log, wanted, note, watermark);
    }
  }

  /** The same, with another way to ask keepers. */
  public static Recovery survey(
      Function<List<Endpoint>, List<Disk>> ask,
      Fingerprint log,
      List<Endpoint> wanted,
      byte @Nullable [] note,
      byte @Nullable [] watermark) {
    Watermark at = Watermark.decode(log, watermark);
    List<Disk> disks = new ArrayList<>();
    Membership members = at.members();
    for (int round = 0; round < 3; round++) { // A later log may name other keepers.
      List<Endpoint> asked = disks.stream().map(Disk::keeper).toList();
      List<Endpoint> all = Membership.union(asked, Membership.union(wanted, members.all()));
      disks.addAll(ask.apply(all.subList(asked.size(), all.size())));
      members =
          summaries(disks)
              .filter(summary -> summary.head().isAfter(at.position()))
              .max(Comparator.comparing(Summary::head))
              .map(Summary::members)
              .orElse(members);
    }
    LastSave noted = LastSave.decode(log, note).beside(wanted);
    return new Recovery(
        List.copyOf(disks),
        members.isNone() ? new Membership(wanted) : members,
        at.position(),
        at.savedOr(noted),
        noted,
        false);
  }

  public Recovery superseded() {
    return new Recovery(keepers, members, onDisk, lastSave, note, true);
  }

  /** The same, as if this keeper had not answered. */
  public Recovery without(Fingerprint liar) {
    List<Disk> rest =
        keepers.stream()
            .map(
                disk ->
                    disk.keeper().fingerprint().equals(liar) ? new Disk(disk.keeper(), null) : disk)
            .toList();
    return new Recovery(rest, members, onDisk, lastSave, note, isSuperseded);
  }

  /**
   * The same, without the keepers that hold up a change which the config has given up. They are not
   * current, as for want of room, and hold nothing that the node lacks.
   */
  public Recovery withoutAbandoned(List<Endpoint> wanted) {
    Predicate<Fingerprint> current = having(status -> status == Status.CURRENT);
    if (members.isQuorum(current)) {
      return this;
    }
    Membership kept = new Membership(members.keepers(), wanted);
    Recovery rest = this;
    for (Disk disk : keepers) {
      Fingerprint keeper = disk.keeper().fingerprint();
      if (members.includes(keeper)
          && !kept.includes(keeper)
          && !current.test(keeper)
          && disk.summary() instanceof Summary told
          && !told.head().isAfter(onDisk)) {
        rest = rest.without(keeper);
      }
    }
    return rest;
  }

  public List<Endpoint> absent() {
    return keepers.stream().filter(disk -> disk.summary() == null).map(Disk::keeper).toList();
  }

  public List<Endpoint> present() {
    return keepers.stream().filter(disk -> disk.summary() != null).map(Disk::keeper).toList();
  }

  /** The end of the latest log that a start could read. */
  public Position reachable() {
    List<Position> heads = summaries(keepers).map(Summary::head).toList();
    return Stream.concat(
            heads.stream().filter(Position::isSealed), Stream.of(onDisk, Unsealed.heldByTwo(heads)))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /**
   * Whether a confirmed save may lie beyond {@link #reachable}, even if no keeper lies. Only
   * keepers can rule that out, since the node's own note may be as old as its disk.
   */
  public boolean mayLoseSaves() {
    return isSuperseded || !isIntact();
  }

  /** Whether the node's disk lacks saves that only keepers with damaged records have. */
  public boolean needsDamagedCopies() {
    List<Summary> ahead = summaries(keepers).filter(each -> each.head().isAfter(onDisk)).toList();
    return ahead.size() > 1 && ahead.stream().allMatch(Summary::damaged); // One may lie.
  }

  /** Whether a start would wait or be refused for as long as the keepers stay as they are. */
  public boolean isNeeded() {
    if (isSuperseded) {
      return true;
    }
    boolean listed = summaries(keepers).anyMatch(summary -> !summary.members().isNone());
    Predicate<Fingerprint> current = having(status -> status == Status.CURRENT);
    Predicate<Fingerprint> catchingUp = having(status -> status == Status.CATCHING_UP);
    // One that is catching up counts itself.
    if (listed
        && hasLastSave()
        && members.all().stream()
            .map(Endpoint::fingerprint)
            .anyMatch(one -> members.isQuorum(current.or(catchingUp.and(one::equals))))) {
      return false;
    }
    boolean unproven =
        Unsealed.isLog(reachable()) && !Unsealed.isLog(onDisk) && !note.isFinalFor(reachable());
    boolean mayBeOld =
        !note.sawLoss()
            && summaries(keepers)
                .anyMatch(each -> each.status() == Status.BLANK && each.filesAside());
    boolean refillsUnasked =
        !mayBeOld && note.isFinalFor(reachable()) && !note.hasLostMostOf(members);
    return unproven || (mayLoseSaves() && !refillsUnasked) || !members.isAll(having(_ -> true));
  }

  /**
   * Whether a yes to that earlier survey covers this one. It never covers a risk to saves that were
   * confirmed since.
   */
  public boolean risksNoMoreThan(Recovery shown) {
    return !shown.reachable().isAfter(reachable())
        && (shown.isSuperseded || !isSuperseded)
        && shown.absent().containsAll(absent())
        && (!mayLoseSaves() || (shown.mayLoseSaves() && !lastSave.isAfter(shown.lastSave)));
  }

  /**
   * Names the loss that this survey shows, so that a later run can tell if it is still the same.
   */
  public String consent() {
    return consentAfter(reachable().seq());
  }

  /**
   * Whether the {@link #consent} of an earlier survey still applies. A node without a quorum goes
   * on sending entries, so its log may have grown, but nothing else may have changed.
   */
  public boolean isCoveredBy(String consent) {
    Matcher entry = Pattern.compile("\\d{1,18}").matcher(consent);
    return entry.lookingAt()
        && consent.equals(consentAfter(Math.min(Long.parseLong(entry.group()), reachable().seq())));
  }

  private String consentAfter(long entry) {
    Out risk = new Out().raw(note.log().bytes()).flag(mayLoseSaves()).flag(isSuperseded);
    Packet.put(risk, new Position(reachable().epoch(), entry));
    Packet.put(risk, mayLoseSaves() ? lastSave : Position.START);
    absent().forEach(keeper -> risk.raw(keeper.fingerprint().bytes()));
    return entry + "-" + Hash.of(risk.toBytes()).toString().substring(0, 12);
  }

  /**
   * The note that declares the absent disks lost, and lets a start go on from what is reachable.
   */
  public byte[] decision() {
    List<Fingerprint> lost =
        absent().stream().map(Endpoint::fingerprint).limit(LastSave.MOST_LOST).toList();
    LastSave decided =
        givesUpSaves()
            ? LastSave.givingUpSaves(note.log(), reachable(), lost)
            : LastSave.afterLoss(note.log(), reachable(), lost);
    return decided.encode();
  }

  /** Whether this recovery may lose saves, or an earlier one did whose start has not ended. */
  public boolean givesUpSaves() {
    return mayLoseSaves() || note.givesUpSaves();
  }

  private boolean isIntact() {
    List<Position> unsealed =
        summaries(keepers).map(Summary::head).filter(Unsealed::isLog).toList();
    return members.isHalf(having(status -> status != Status.BLANK))
        && hasLastSave()
        && (!Unsealed.isLog(reachable()) || Unsealed.bearOut(unsealed, reachable()));
  }

  private boolean hasLastSave() {
    return summaries(keepers).anyMatch(summary -> !lastSave.isAfter(summary.head()));
  }

  private Predicate<Fingerprint> having(Predicate<Status> status) {
    return keepers.stream()
            .filter(disk -> disk.summary() instanceof Summary told && status.test(told.status()))
            .map(disk -> disk.keeper().fingerprint())
            .collect(Collectors.toSet())
        ::contains;
  }

  private static Stream<Summary> summaries(List<Disk> disks) {
    return disks.stream().flatMap(disk -> Stream.ofNullable(disk.summary()));
  }
}
