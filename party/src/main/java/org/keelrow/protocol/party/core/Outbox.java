package org.keelrow.protocol.party.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.ChannelEnds;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.store.Write;

/** Collects a party's sends, submissions and replies until the next flush. */
public final class Outbox {
  /** Items wait for company while more is on the way, so that transactions leave full. */
  private static final int MOST_WAITING_ITEMS = 4096;

  /** Half a block of them, which take under a second to read. */
  private static final int MOST_WAITING_FAST = 32_768;

  /** An overloaded party always has more on the way, and its items have deadlines. */
  private static final int MOST_WAITING_BLOCKS = 2;

  private record Ranked(Item.FastHandOff item, long rank) {}

  public final OwnNotices notices;

  private final Setup setup;
  private final Breaches breaches;
  private List<Write> writes = List.of();
  private List<Effects.Send> sends = List.of();
  private List<Submission> submissions = List.of();
  private List<Effects.Answered> replies = List.of();
  private List<Effects.Answered> confirmations = List.of();
  private final Map<Class<?>, List<Item>> items = new LinkedHashMap<>();
  private List<Ranked> fast = List.of();
  private int waiting;
  private long waitingSince = Long.MAX_VALUE;
  private long expiry = Long.MAX_VALUE;

  Outbox(Setup setup, Breaches breaches) {
    this.breaches = breaches;
    this.setup = setup;
    this.notices = new OwnNotices(setup, this::write);
  }

  public void send(int to, Message message) {
    send(to, message, false);
  }

  /** See {@link Effects.Send#early}. */
  public void send(int to, Message message, boolean early) {
    sends = ShortLived.add(sends, new Effects.Send(to, message, early));
  }

  /** Writes a record that no table holds. */
  public void write(Write write) {
    writes = ShortLived.add(writes, write);
  }

  /** Starts a batch's list of writes with those. */
  public List<Write> takeWrites() {
    List<Write> taken = writes.isEmpty() ? new ArrayList<>() : writes;
    writes = List.of();
    return taken;
  }

  public void answer(Answer answer) {
    submissions = ShortLived.add(submissions, answer);
  }

  /** Submits an item in a transaction that expires no later than given. */
  public void submit(Item item, long latestExpiry) {
    items.computeIfAbsent(item.getClass(), _ -> new ArrayList<>()).add(item);
    waiting++;
    expiry = Math.min(expiry, latestExpiry);
  }

  /** The same for a fast hand-off. Of those that leave together, the lowest rank goes first. */
  public void submit(Item.FastHandOff item, long rank, long latestExpiry) {
    fast = ShortLived.add(fast, new Ranked(item, rank));
    waiting++;
    expiry = Math.min(expiry, latestExpiry);
  }

  /** Submits items at once, in transactions of their own. */
  public void submitAll(List<? extends Item> all, long exactExpiry) {
    for (Submission tx :
        Tx.pack(setup.network(), setup.account(), setup.signer(), exactExpiry, all)) {
      submissions = ShortLived.add(submissions, tx);
    }
  }

  public void reply(long ticket, Reply reply, boolean alreadySaved) {
    var answered = new Effects.Answered(ticket, reply);
    if (alreadySaved) {
      confirmations = ShortLived.add(confirmations, answered);
    } else {
      replies = ShortLived.add(replies, answered);
    }
  }

  public boolean hasReplies() {
    return replies.size() + confirmations.size() > 0;
  }

  public boolean isEmpty() {
    return waiting + sends.size() + submissions.size() + replies.size() + confirmations.size() == 0;
  }

  /** Whether nothing here waits for a save. */
  public boolean hasOnlyEarlyMail() {
    return waiting + submissions.size() + replies.size() == 0
        && sends.stream().allMatch(Effects.Send::early);
  }

  /** Whether any fast hand-off waits for {@link #pack}. */
  public boolean holdsFastHandOffs() {
    return !fast.isEmpty();
  }

  /** Signs the waiting items into transactions, unless they are few, new and more may come. */
  public void pack(long height, boolean moreMayCome) {
    if (waiting == 0) {
      return;
    }
    waitingSince = Math.min(waitingSince, height);
    if (moreMayCome
        && waiting - fast.size() < MOST_WAITING_ITEMS
        && fast.size() < MOST_WAITING_FAST
        && height - waitingSince < MOST_WAITING_BLOCKS) {
      return;
    }
    // The ledger orders transactions by their earliest deadline, so the urgent go together.
    List<Item> handOffs = items.get(Item.HandOff.class);
    if (handOffs != null) {
      handOffs.sort(Comparator.comparingLong(item -> ((Item.HandOff) item).due(expiry)));
    }
    if (!fast.isEmpty()) {
      fast.sort(Comparator.comparingLong(Ranked::rank));
      fast.stream()
          .map(each -> shortest(each.item))
          .collect(Collectors.partitioningBy(Item.ShortHandOff.class::isInstance))
          .forEach((_, sameForm) -> submitAll(sameForm, expiry));
      fast = List.of();
    }
    items.values().forEach(sameClass -> submitAll(sameClass, expiry));
    items.clear();
    waiting = 0;
    waitingSince = Long.MAX_VALUE;
    expiry = Long.MAX_VALUE;
  }

  private Item shortest(Item.FastHandOff handOff) {
    Directory directory = setup.directory();
    return directory.edition().packsTightly()
        ? Item.ShortHandOff.orLong(handOff, ChannelEnds.in(directory::channel))
        : handOff;
  }

  public Effects drain(long batch, List<Write> all, long lastEvent) {
    if (!sends.isEmpty() && breaches.hasAny()) {
      sends.removeIf(send -> breaches.silences(send.message()));
    }
    var effects = new Effects(batch, all, sends, submissions, replies, confirmations, lastEvent);
    sends = List.of();
    submissions = List.of();
    replies = List.of();
    confirmations = List.of();
    return effects;
  }
}
