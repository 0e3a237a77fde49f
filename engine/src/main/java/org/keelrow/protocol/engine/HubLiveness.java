package org.keelrow.protocol.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.message.CreditMessage;

/**
 * A node's failure detector for hubs. It pings, at each block, those that its parties have lately
 * chosen or been quoted, and the other end of an open that is slow. A hub that it suspects is
 * passed over where there is another path, and is never barred. Nothing here is saved, and any
 * thread may use it.
 */
final class HubLiveness {
  /** A silent hub is watched for this long, so that few opens have to find that out again. */
  private static final int WINDOWS_WHILE_SILENT = 60;

  private static final class Hub {
    final int account;
    Credits.Owner asker;
    long wantedAt;
    long unansweredNanos;
    long lastSilentAt;

    boolean pingIsOut;
    final List<Consumer<Boolean>> waiting = new ArrayList<>();

    Hub(int account, Credits.Owner asker) {
      this.account = account;
      this.asker = asker;
    }

    void tell(boolean answers) {
      waiting.forEach(callback -> callback.accept(answers));
      waiting.clear();
    }
  }

  private record Move(Credits.Owner owner, Object subject) {}

  private final int window;
  private final long blockNanos;
  private final long patienceNanos;
  private final Map<Integer, Hub> watched = new LinkedHashMap<>();
  private final Map<Move, List<Integer>> moves = new LinkedHashMap<>();
  private long height;
  private long lastBlockNanos;

  HubLiveness(Params params) {
    window = params.window();
    blockNanos = Duration.ofMillis(params.blockMs()).toNanos();
    patienceNanos = Math.max(Credits.PING_WAIT.toNanos(), 3 * blockNanos / 2);
  }

  /** Wakes the record if one of these hubs falls silent before its move has {@link #ended}. */
  synchronized void watch(Credits.Owner owner, Object subject, List<Integer> hubs) {
    moves.put(new Move(owner, subject), hubs);
    for (int account : hubs) {
      if (watched.containsKey(account)) {
        wanted(owner, account);
      } else {
        ping(wanted(owner, account));
      }
    }
  }

  synchronized void ended(Credits.Owner owner, Object subject) {
    moves.remove(new Move(owner, subject));
  }

  synchronized boolean isSilent(int account) {
    Hub hub = watched.get(account);
    return hub != null && isSilent(hub);
  }

  synchronized boolean wasSilentAfter(int account, long height) {
    Hub hub = watched.get(account);
    return hub != null && hub.lastSilentAt > height;
  }

  synchronized void probe(Credits.Owner owner, int account, Consumer<Boolean> answers) {
    Hub hub = wanted(owner, account);
    hub.waiting.add(answers);
    if (isSilent(hub)) {
      hub.tell(false);
    } else if (!hub.pingIsOut) {
      ping(hub);
    }
  }

  synchronized void onHeard(int account) {
    Hub hub = watched.get(account);
    if (hub != null) {
      hub.unansweredNanos = 0;
      hub.pingIsOut = false;
      hub.tell(true);
    }
  }

  /** A pause of this node counts for one block, and the blocks that it then catches up for none. */
  synchronized void onBlock(long height, long nowNanos) {
    this.height = height;
    long passed = Math.clamp(nowNanos - lastBlockNanos, 0, blockNanos);
    lastBlockNanos = nowNanos;
    watched
        .values()
        .removeIf(
            hub ->
                height - hub.wantedAt > (long) window * (isSilent(hub) ? WINDOWS_WHILE_SILENT : 1));
    for (Hub hub : watched.values()) {
      if (hub.pingIsOut && !isSilent(hub)) {
        hub.unansweredNanos += passed;
        if (isSilent(hub)) {
          hub.tell(false);
          wakeMovesThrough(hub.account);
        }
      }
      if (isSilent(hub)) {
        hub.lastSilentAt = height;
      }
      ping(hub);
    }
  }

  private boolean isSilent(Hub hub) {
    return hub.unansweredNanos >= patienceNanos;
  }

  private Hub wanted(Credits.Owner owner, int account) {
    Hub hub = watched.computeIfAbsent(account, _ -> new Hub(account, owner));
    hub.asker = owner;
    hub.wantedAt = height;
    return hub;
  }

  private void wakeMovesThrough(int hub) {
    moves.forEach(
        (move, hubs) -> {
          if (hubs.contains(hub)) {
            move.owner.post(() -> move.owner.wake(move.subject));
          }
        });
  }

  private static void ping(Hub hub) {
    hub.pingIsOut = true;
    Credits.Owner asker = hub.asker;
    asker.post(() -> asker.send(hub.account, new CreditMessage.Ping(true)));
  }
}
