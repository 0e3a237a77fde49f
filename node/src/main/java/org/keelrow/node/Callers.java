package org.keelrow.node;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.rules.Refusal;

/**
 * Who waits for each of a shard's commands, and the limits on how many may. Only the shard's turns
 * use it, except for {@link #admit} and {@link #waiting}.
 */
final class Callers {
  /** Commands without a reply yet. One party may hold half, so it cannot shut the others out. */
  static final int MOST = 200_000;

  private static final int RESERVE = 10_000;

  /** For the node's own commands, which clients cannot keep out. */
  static final int MOST_OWN = MOST + 2 * RESERVE;

  private final Tally tally;
  private final AtomicInteger admitted = new AtomicInteger();
  private final Int2IntOpenHashMap byAccount = new Int2IntOpenHashMap();
  private final Long2ObjectMap<Consumer<Reply>> byTicket = new Long2ObjectOpenHashMap<>();
  private long lastTicket;

  Callers(Tally tally) {
    this.tally = tally;
  }

  /** Marks come in floods, so they leave room for the rest. Protective work has its own bound. */
  static int mostFor(Urgency urgency) {
    return switch (urgency) {
      case BULK, MARK -> MOST;
      case ORDINARY -> MOST + RESERVE;
      case PROTECTIVE -> Integer.MAX_VALUE;
    };
  }

  /** Counts a new command, or else refuses it and returns false. */
  boolean admit(int most, Consumer<Reply> caller) {
    if (admitted.incrementAndGet() > most) {
      refuse(caller);
      return false;
    }
    return true;
  }

  /** Starts an admitted command with a new ticket, or refuses it if its party has too many. */
  void begin(int account, int most, Consumer<Reply> caller, LongConsumer start) {
    if (byAccount.get(account) >= most / 2) {
      refuse(caller);
    } else {
      byAccount.addTo(account, 1);
      byTicket.put(++lastTicket, caller);
      start.accept(lastTicket);
    }
  }

  boolean isRevoked(long ticket) {
    return byTicket.get(ticket) instanceof Revocable caller && caller.isRevoked().getAsBoolean();
  }

  void onTaken(long ticket) {
    if (byTicket.get(ticket) instanceof Revocable caller) {
      caller.onTaken().run();
    }
  }

  void answer(int account, Effects.Answered answered) {
    byAccount.addTo(account, -1);
    admitted.decrementAndGet();
    if (answered.reply() instanceof Reply.Failed failed && failed.retryAfterMs() > 0) {
      tally.commandsOverloaded.increment();
    }
    byTicket.remove(answered.ticket()).accept(answered.reply());
  }

  int waiting() {
    return admitted.get();
  }

  /** Tells every caller that its command's outcome is not known. */
  void abandon() {
    Reply unknown = new Reply.Pending("the node to start again");
    byTicket.values().forEach(caller -> caller.accept(unknown));
    byTicket.clear();
  }

  private void refuse(Consumer<Reply> caller) {
    admitted.decrementAndGet();
    tally.commandsOverloaded.increment();
    caller.accept(new Reply.Failed(Refusal.OVERLOADED, "too many commands are under way"));
  }
}
