package org.keelrow.keeper.client;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * A node's note of how far its log was saved, which outlasts its records. No start goes on from
 * less. A running node writes it in the background, so after a crash it may lag.
 *
 * <p>An operator's permission to begin a log, or to go on after a loss, has the same form. But only
 * the process that was given it holds that, and a disk has no more than {@link #withoutPermission}.
 *
 * @param isFinal whether nothing later had been confirmed when it was written: the log is new, or
 *     was closed in good order, or an operator has given up the rest. Only then may the node's disk
 *     refill blank keepers.
 * @param sawLoss whether the node or its operator had seen that the keepers lost the log
 * @param attempt the last start that tried to go on from a final position, if any
 * @param keepers those whose disks that operator declared lost, or those that a new log is for
 * @param givesUpSaves whether that operator accepted that confirmed saves may be lost. The start
 *     says so in its {@link Junction}.
 * @param plannedAt when a command made the folder of a new log, in seconds since 1970
 */
public record LastSave(
    Fingerprint log,
    Position position,
    boolean isFinal,
    boolean sawLoss,
    Junction attempt,
    List<Fingerprint> keepers,
    boolean givesUpSaves,
    long plannedAt) {
  /** Format 1 ended after the position. */
  private static final int FORMAT = 2;

  /** It is rewritten in place, within one sector. Zeros fill what its fields leave. */
  private static final int BYTES = 480;

  private static final Junction NO_ATTEMPT = new Junction(Position.START, 0);

  static final int MOST_LOST = 2 * Membership.MOST;

  /** Lets a node begin its log, if these keepers are blank. */
  public static LastSave ofNewLog(Fingerprint log, List<Endpoint> keepers) {
    return new LastSave(
        log,
        Position.START,
        true,
        false,
        NO_ATTEMPT,
        keepers.stream().map(Endpoint::fingerprint).toList(),
        false,
        0);
  }

  /** For a new folder. It lets nothing begin, but tells that folder from one that lost its data. */
  public static LastSave planned(Fingerprint log, List<Endpoint> keepers, Instant now) {
    return new LastSave(
            log, Position.START, false, false, NO_ATTEMPT, List.of(), false, now.getEpochSecond())
        .movedTo(keepers);
  }

  public static LastSave closed(Fingerprint log, Position end) {
    return new LastSave(log, end, true, false, NO_ATTEMPT, List.of(), false, 0);
  }

  public static LastSave afterLoss(Fingerprint log, Position end, List<Fingerprint> lost) {
    return new LastSave(log, end, true, true, NO_ATTEMPT, lost, false, 0);
  }

  static LastSave givingUpSaves(Fingerprint log, Position end, List<Fingerprint> lost) {
    return new LastSave(log, end, true, true, NO_ATTEMPT, lost, true, 0);
  }

  public static LastSave running(Fingerprint log, Position saved) {
    return new LastSave(log, saved, false, false, NO_ATTEMPT, List.of(), false, 0);
  }

  /** Whichever log it is of. */
  public static LastSave decode(byte[] stored) {
    In in = new In(stored);
    var _ = in.formatUpTo(FORMAT);
    return decode(Packet.readNode(in), stored);
  }

  /** A note that is missing, or is of another log, says nothing. */
  public static LastSave decode(Fingerprint log, byte @Nullable [] stored) {
    if (stored == null) {
      return running(log, Position.START);
    }
    In in = new In(stored);
    int format = in.formatUpTo(FORMAT);
    if (!Packet.readNode(in).equals(log)) {
      return running(log, Position.START);
    }
    Position position = new Position(in.i64(), in.i64());
    return format < FORMAT
        ? running(log, position)
        : new LastSave(
            log,
            position,
            in.flag(),
            in.flag(),
            new Junction(Packet.readPosition(in), in.count()),
            in.list(MOST_LOST, Packet::readNode),
            in.flag(),
            in.count());
  }

  public byte[] encode() {
    Out out = new Out().u8(FORMAT).raw(log.bytes()).i64(position.epoch()).i64(position.seq());
    Packet.put(out.flag(isFinal).flag(sawLoss), attempt.from())
        .count(attempt.epoch())
        .count(keepers.size());
    keepers.forEach(keeper -> out.raw(keeper.bytes()));
    return Arrays.copyOf(out.flag(givesUpSaves).count(plannedAt).toBytes(), BYTES);
  }

  /**
   * What it says to a node that is to have these keepers. That of a new log may be in an old copy
   * of the disk, and only a quorum of the keepers that it was made for could show that.
   */
  LastSave beside(List<Endpoint> wanted) {
    long asked = keepers.stream().filter(new Membership(wanted)::includes).count();
    return isOfNewLog() && 2 * asked <= keepers.size() ? notTheLastWord() : this;
  }

  /** What a disk says to a node that has another copy, which may have gone on with the log. */
  public LastSave besideAnotherCopy() {
    return isOfUnbegunLog() ? withoutPermission() : notTheLastWord();
  }

  /**
   * What a disk may hold of it. A node's own word that it stopped with all its saves stays, but an
   * operator's does not, as releases up to 0.9 stored it.
   */
  public LastSave withoutPermission() {
    if (isOfUnbegunLog()) {
      return new LastSave(log, position, false, false, attempt, keepers, false, plannedAt);
    }
    return position.isSealed() && keepers.isEmpty() && !givesUpSaves ? this : notTheLastWord();
  }

  /**
   * What a disk that held this is to hold once a start has tried to use a permission. It goes on
   * naming the saves that are given up, but a later start must know that some may have been.
   */
  public LastSave afterAttemptWith(LastSave permission) {
    return permission.isOfNewLog()
        ? permission.withoutPermission()
        : unfinished(permission.givesUpSaves);
  }

  /** Whether the log was closed later than records with this watermark end. */
  public boolean closedAfter(byte[] watermark) {
    return isFinal && !sawLoss && position.isAfter(Watermark.positionIn(watermark));
  }

  public boolean isOfNewLog() {
    return isFinal && !sawLoss && position.equals(Position.START);
  }

  /** Whether it is that of a new log, with or without the permission to begin. */
  public boolean isOfUnbegunLog() {
    return isOfNewLog() || (!isFinal && !keepers.isEmpty());
  }

  /** That of an {@link #isOfUnbegunLog unbegun log}, once an operator has let it begin. */
  public LastSave withPermissionToBegin() {
    return new LastSave(log, position, true, false, attempt, keepers, false, plannedAt);
  }

  /** That of an unbegun log, for other keepers. */
  public LastSave movedTo(List<Endpoint> others) {
    List<Fingerprint> next = others.stream().map(Endpoint::fingerprint).toList();
    return new LastSave(log, position, isFinal, false, attempt, next, false, plannedAt);
  }

  private LastSave notTheLastWord() {
    return isFinal ? unfinished(givesUpSaves) : this;
  }

  private LastSave unfinished(boolean savesGivenUp) {
    return new LastSave(log, position, false, false, NO_ATTEMPT, List.of(), savesGivenUp, 0);
  }

  /** The keepers whose disks an operator has declared lost. */
  List<Fingerprint> lost() {
    return sawLoss ? keepers : List.of();
  }

  /** A start vouches for no keeper that was declared lost, and the rest must be at least half. */
  boolean hasLostMostOf(Membership members) {
    return !lost().isEmpty() && !members.isHalf(keeper -> !lost().contains(keeper));
  }

  /** Whether a log that ends here has all that was confirmed, and shows no run on another disk. */
  boolean isFinalFor(Position end) {
    return isFinal
        && !position.isAfter(end)
        && (end.epoch() == position.epoch()
            || end.equals(attempt.from())
            || end.equals(new Position(attempt.epoch(), attempt.from().seq() + 1)));
  }

  LastSave with(Junction nextAttempt) {
    return new LastSave(
        log, position, isFinal, sawLoss, nextAttempt, keepers, givesUpSaves, plannedAt);
  }
}
