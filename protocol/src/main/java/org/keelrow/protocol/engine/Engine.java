package org.keelrow.protocol.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;

/**
 * Runs some parties. The {@code on} methods route what arrives, and a {@link #turn} does a bounded
 * amount of work. What comes of it leaves through the {@link Ports}, once its writes are saved.
 *
 * <p>One thread at a time may use it, except that any may call {@link #onSaved}.
 */
public final class Engine {
  /** When it wants its next turn, if nothing more arrives. */
  public enum Next {
    /** Somebody waits for work that is left. */
    AT_ONCE,
    /** It has work that nobody waits for this millisecond. */
    AT_LEISURE,
    /** Its work waits only for time to pass. */
    LATER,
    NEVER
  }

  private final Ports ports;
  private final long staleAfterNanos;
  private final Int2ObjectMap<Hosted> parties = new Int2ObjectOpenHashMap<>();
  private final Rota<Hosted> rota;
  private final CommitBarrier barrier;
  private long currentAsOfNanos;
  private long unread;
  private long renewals;

  /** Whether some party may have work that waits for a fresh view. */
  private boolean sawStale;

  public Engine(Params params, Ports ports) {
    this.ports = ports;
    this.staleAfterNanos = Duration.ofMillis(params.staleAfterMs()).toNanos();
    this.currentAsOfNanos = ports.nanos() - staleAfterNanos;
    this.rota = new Rota<>(this::flush, Duration.ofMillis(params.spreadMs()), ports::nanos);
    this.barrier = new CommitBarrier(ports, this::afterSave);
  }

  /** Starts a party from its saved records. The next block must be a snapshot for it. */
  public void load(Setup setup) {
    Hosted hosted = new Hosted(setup);
    parties.put(hosted.account, hosted);
    rota.add(hosted); // Even with no work, its first flush tells the number of its last event.
  }

  /** Every block, in order, with the statuses that concern each account. */
  public void onBlock(long height, Map<Integer, List<Status>> byAccount) {
    int statuses = 0;
    for (Hosted hosted : parties.values()) {
      hosted.party.onBlock(height, byAccount.getOrDefault(hosted.account, List.of()));
      statuses += hosted.party.statusesWaiting();
      queueIfWork(hosted);
    }
    rota.onBlock(statuses);
  }

  /** The blocks given so far were all that there were at this time. */
  public void onCurrent(long asOfNanos) {
    currentAsOfNanos = asOfNanos;
    if (sawStale && isFresh()) {
      sawStale = false;
      parties.values().forEach(this::queueIfWork);
    }
  }

  /** A message for a loaded party, which the caller has made sure is from that account's node. */
  public void onMessage(int from, int to, Message message) {
    Hosted hosted = parties.get(to);
    hosted.party.onMessage(from, message);
    queueIfWork(hosted);
  }

  /** A command for a loaded party. The reply, with the same ticket, may be long in coming. */
  public void onCommand(int account, long ticket, String requestId, Command command) {
    Hosted hosted = parties.get(account);
    hosted.party.onCommand(ticket, requestId, command);
    queueIfWork(hosted);
  }

  /**
   * The batches up to this ticket are saved, and the parties' store shows them.
   *
   * @return whether that gives it work for a turn
   */
  public boolean onSaved(long ticket) {
    return barrier.onSaved(ticket);
  }

  /** Lets go of what has been saved. It writes nothing, so it may run while the log is full. */
  public void release() {
    barrier.releaseSaved();
  }

  /**
   * Releases what has been saved, and has the parties with the most pressing work do some of it.
   *
   * @param atLeisure whether the caller has nothing more urgent to do
   */
  public Next turn(boolean atLeisure) {
    barrier.releaseSaved();
    boolean inputLeft = rota.turn(atLeisure);
    barrier.endTurn();
    if (inputLeft || barrier.hasSaved()) {
      return Next.AT_ONCE;
    }
    if (rota.isAheadOfPace()) {
      return Next.LATER;
    }
    return rota.hasBacklog() ? Next.AT_LEISURE : Next.NEVER;
  }

  /**
   * Whether its view of the ledger is younger than {@link Params#staleAfterMs}. If not, no party
   * signs or reads mail.
   */
  public boolean isFresh() {
    return ports.nanos() - currentAsOfNanos < staleAfterNanos;
  }

  /** The weight of the mail that parties have been given and have not read. */
  public long unread() {
    return unread;
  }

  /** How many statuses its parties have yet to take in. */
  public int statusesWaiting() {
    return parties.values().stream().mapToInt(Hosted::statusesWaiting).sum();
  }

  /** How many renewals its parties have completed as first ends. */
  public long renewals() {
    return renewals;
  }

  private void flush(Hosted hosted, boolean withBacklog) {
    Party party = hosted.party;
    boolean fresh = isFresh();
    renewals -= party.renewals();
    barrier.add(hosted, withBacklog ? party.flush(fresh) : party.flushInput(fresh));
    renewals += party.renewals();
    if (fresh) {
      queueIfWork(hosted);
    } else {
      sawStale = true;
    }
  }

  private void afterSave(Hosted hosted, Effects effects) {
    hosted.party.onSaved(effects.batch());
    queueIfWork(hosted);
  }

  private void queueIfWork(Hosted hosted) {
    unread += hosted.party.mailWaiting() - hosted.unread;
    hosted.unread = hosted.party.mailWaiting();
    rota.offer(hosted);
  }
}
