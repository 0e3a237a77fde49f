package org.keelrow.drill.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;

/**
 * A party's events, added up by proxy and by channel. Unlike lists of leases, they give a
 * consistent picture of a party that goes on trading while it is read.
 */
final class Statement {
  record Place(Hash lease, int channel) {}

  /** The height and the number of one of a party's events. */
  record Moment(long height, long event) {
    static final Moment NEVER = new Moment(Long.MAX_VALUE, Long.MAX_VALUE);

    static Moment of(PartyEvent event) {
      return new Moment(event.getHeight(), event.getNumber());
    }

    Moment orLater(Moment other) {
      return other.event > event ? other : this;
    }
  }

  /** What one proxy has done to the party's free balance. */
  static final class Line {
    long change;
    boolean removed;
    boolean writtenOff;

    /** Whether its stakes were repaid before its interest. */
    boolean stubbed;

    /** The principal that a closed channel is said to have paid for it. */
    long paidOut;

    /** When its stakes were paid out. */
    Moment ended = Moment.NEVER;
  }

  final Map<Place, Line> lines = new HashMap<>();

  /** The leases that were renewed, once for each renewal, and those renewed after a deadline. */
  final List<Hash> renewed = new ArrayList<>();

  /** Of each lease, the latest renewal that was reported. */
  final Map<Hash, PartyEvent> lastRenewals = new HashMap<>();

  final Set<Hash> renewedLate = new HashSet<>();

  private final Map<Integer, Long> changeByChannel = new HashMap<>();
  private final Map<Integer, Long> freeByChannel = new HashMap<>();
  private final Map<Integer, Set<Long>> formerlyFree = new HashMap<>();
  private boolean remembering;

  void add(PartyEvent event) {
    switch (event.getKind()) {
      case LOCKED, INTEREST, UNLOCKED -> move(event);
      case DEPOSITED, WITHDRAWN -> changeFree(event);
      case PROXY_PAID -> {
        Line line = lines.get(new Place(Hash.parse(event.getSubject()), event.getChannel()));
        if (line != null) {
          line.ended = line.stubbed ? line.ended : Moment.of(event);
          line.paidOut = event.getAmount();
          line.writtenOff =
              Set.of(Event.STALE, Event.IN_DOUBT, Event.UNPAID).contains(event.getText());
        }
      }
      case LEASE_RENEWED -> {
        renewed.add(Hash.parse(event.getSubject()));
        lastRenewals.put(renewed.getLast(), event);
        if (event.getText().equals(Event.LATE)) {
          renewedLate.add(renewed.getLast());
        }
      }
      default -> {}
    }
  }

  /** The channels are about to be read, at some moment between this and the last event. */
  void rememberFromNow() {
    remembering = true;
  }

  long change(int channel) {
    return changeByChannel.getOrDefault(channel, 0L);
  }

  /** Whether the free balance has had this value at any time since {@link #rememberFromNow}. */
  boolean hasHad(int channel, long free) {
    return free == free(channel) || formerlyFree.getOrDefault(channel, Set.of()).contains(free);
  }

  long free(int channel) {
    return freeByChannel.getOrDefault(channel, 0L);
  }

  private void move(PartyEvent event) {
    int channel = event.getChannel();
    Line line =
        lines.computeIfAbsent(new Place(Hash.parse(event.getSubject()), channel), _ -> new Line());
    line.change += event.getChange();
    if (line.stubbed) {
      line.removed = true;
    } else {
      boolean unlocks = event.getKind() == PartyEvent.Kind.UNLOCKED;
      line.stubbed = unlocks && event.getText().equals(Event.STUB);
      line.removed = unlocks && !line.stubbed;
      line.ended = unlocks ? Moment.of(event) : Moment.NEVER;
    }
    changeByChannel.merge(channel, event.getChange(), Long::sum);
    changeFree(event);
  }

  private void changeFree(PartyEvent event) {
    int channel = event.getChannel();
    if (remembering) {
      formerlyFree.computeIfAbsent(channel, _ -> new HashSet<>()).add(free(channel));
    }
    freeByChannel.merge(channel, event.getChange(), Long::sum);
  }
}
