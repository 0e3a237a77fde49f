package org.keelrow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.party.Effects;

/** Runs bare parties as if a message took half a round trip, a save a whole one, and work none. */
final class FarApart {
  private static final int MESSAGE = 1;
  private static final int SAVE = 2;

  private final BareParties parties;
  private final int[] savedAt;
  private final NavigableMap<Integer, List<Runnable>> due = new TreeMap<>();
  private int now;
  private int began;
  private int confirmedAt;

  FarApart(BareParties parties, int count) {
    this.parties = parties;
    savedAt = new int[count];
  }

  /** Runs until nothing is under way. */
  void run() {
    began = now;
    while (step()) {}
  }

  /** Does what is next due, and says whether anything was. */
  boolean step() {
    for (int account = 0; account < savedAt.length; account++) {
      while (parties.isRunning(account) && parties.get(account).party().hasWork()) {
        flush(account);
      }
    }
    Map.Entry<Integer, List<Runnable>> next = due.pollFirstEntry();
    if (next != null) {
      now = next.getKey();
      next.getValue().forEach(Runnable::run);
    }
    return next != null;
  }

  /** The round trips from the start of the last run to its last confirmation. */
  double confirmedAfter() {
    return (confirmedAt - began) / 2.0;
  }

  private void flush(int account) {
    BareParties.Member member = parties.get(account);
    member.party().onSaving(true);
    Effects effects = member.party().flush(true, 512, 32);
    parties.watcher.accept(effects);
    savedAt[account] = effects.writes().isEmpty() ? Math.max(now, savedAt[account]) : now + SAVE;
    if (!effects.writes().isEmpty()) {
      at(
          savedAt[account],
          () -> {
            member.disk().apply(effects.writes());
            member.party().onSaved(effects.batch());
          });
    }
    send(account, effects.sends(), savedAt[account]);
    if (effects.replies().stream().anyMatch(one -> one.reply() instanceof Reply.Done)) {
      confirmedAt = Math.max(confirmedAt, savedAt[account]);
    }
    if (effects.confirmations().stream().anyMatch(one -> one.reply() instanceof Reply.Done)) {
      confirmedAt = Math.max(confirmedAt, now);
    }
  }

  private void send(int from, List<Effects.Send> sends, int leaving) {
    for (Effects.Send send : sends) {
      at(
          (send.early() ? now : leaving) + MESSAGE,
          () -> parties.get(send.to()).party().onMessage(from, send.message()));
    }
  }

  private void at(int time, Runnable action) {
    due.computeIfAbsent(time, _ -> new ArrayList<>()).add(action);
  }
}
