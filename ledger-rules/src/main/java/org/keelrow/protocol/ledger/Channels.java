package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.ChannelEnds;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.LoneWithdrawals;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.rules.Refusal;

/** Channels: deposits, withdrawals, claims, and payment once they are closed. */
final class Channels {
  /** A channel, and the highest version shown unless that is version 0. */
  record Held(Status.Channel status, @Nullable Cosigned<ChannelVersion> signed)
      implements Writable {
    static Held read(In in) {
      return new Held(
          Status.read(in, Status.Channel.class),
          in.maybe(i -> Cosigned.read(i, ChannelVersion::read)));
    }

    ChannelVersion shown() {
      return signed == null ? ChannelVersion.initial(status.id()) : signed.body();
    }

    /** Refuses unless the proxy is in the version at which the channel closed. */
    void requireProxy(Item.Proven proven) {
      Refusal.WRONG_STATE.unless(status.closed(), "the channel is not closed");
      requireShown(proven);
    }

    void requireShown(Item.Proven proven) {
      Refusal.INVALID.unless(
          MerkleTree.proves(shown().root(), proven.proxy().leaf(), proven.siblings()),
          "the proxy is not in the version that stood");
    }

    @Override
    public void write(Out out) {
      out.put(status).maybe(signed);
    }
  }

  private record Opening(int first, int second, long nonce) {}

  private final Accounts accounts;
  private final Disputes disputes;
  private final Changes changes;
  private final Map<Integer, Held> byId = new ConcurrentHashMap<>();
  private final Set<Opening> opened = ConcurrentHashMap.newKeySet();

  /** By id, or 0 past the last. A walk through the map to a status misses the cache four times. */
  private volatile AtomicLongArray ends = new AtomicLongArray(0);

  Channels(Accounts accounts, Disputes disputes, Changes changes) {
    this.accounts = accounts;
    this.disputes = disputes;
    this.changes = changes;
  }

  @Nullable Held find(int id) {
    return byId.get(id);
  }

  Held get(int id) {
    Held held = find(id);
    if (held == null) {
      throw Refusal.NOT_FOUND.because("no such channel");
    }
    return held;
  }

  /** The channel, which the sender must be a party of. */
  Held own(int sender, int id) {
    Held held = get(id);
    Refusal.INVALID.unless(
        held.status.first() == sender || held.status.second() == sender,
        "the sender is not a party of the channel");
    return held;
  }

  long endsOf(int id) {
    AtomicLongArray known = ends;
    long both = id < known.length() ? known.get(id) : 0;
    return both == 0 ? ChannelEnds.UNKNOWN : both;
  }

  int count() {
    return byId.size();
  }

  /** In order of id. */
  List<Held> all() {
    return IntStream.range(0, byId.size()).mapToObj(this::get).toList();
  }

  Plan open(int sender, Item.OpenChannel item) {
    Refusal.INVALID.unless(accounts.get(item.peer()).account() != sender, "a channel to oneself");
    Refusal.ALREADY_DONE.unless(
        !opened.contains(new Opening(sender, item.peer(), item.nonce())), "already opened");
    return Plan.spending(
        item.deposit(),
        () -> {
          accounts.credit(sender, -item.deposit());
          create(sender, item.peer(), item.nonce(), new Amounts(item.deposit(), 0));
        });
  }

  Plan deposit(int sender, Item.Deposit item) {
    Held held = own(sender, item.channel());
    Side side = held.status.sideOf(sender);
    long more = item.total() - held.status.deposited().of(side);
    Refusal.ALREADY_DONE.unless(more > 0, "that much has been deposited");
    Refusal.WRONG_STATE.unless(!held.status.closed(), "the channel is closed");
    return Plan.spending(
        more,
        () -> {
          accounts.credit(sender, -more);
          Edit edit = new Edit(held);
          edit.deposited = edit.deposited.plus(Amounts.seenBy(side, more, 0));
          edit.holds += more;
          edit.save();
        });
  }

  Plan withdraw(int sender, Withdrawal item, long height) {
    Held held = own(sender, item.channel());
    Status.Channel channel = held.status;
    long more = item.total() - channel.withdrawn().of(item.side());
    Refusal.ALREADY_DONE.unless(more > 0, "that much has been withdrawn");
    Refusal.EXPIRED.unless(height <= item.expiry(), "the withdrawal has expired");
    Refusal.DISPUTED.unless(channel.isUsable(), "the channel has been claimed");
    Refusal.INSUFFICIENT_FUNDS.unless(more <= channel.holds(), "the channel holds less");
    return Plan.of(
        () -> {
          Edit edit = new Edit(held);
          edit.withdraw(item.side(), more);
          edit.floor = Math.max(edit.floor, item.floor());
          edit.save();
        });
  }

  Plan claim(int sender, Item.ClaimChannel item, long height) {
    Held held = own(sender, item.channel());
    long number = numberOf(item.version(), item.channel());
    (number > held.status.shown() ? Refusal.DISPUTED : Refusal.ALREADY_DONE)
        .unless(held.status.isUsable(), "the channel has been claimed");
    return opening(
        held,
        Dispute.Kind.CHANNEL,
        item.version(),
        sender,
        height,
        (edit, window) -> {
          edit.window = window;
          edit.lone = edit.lone.ended();
        });
  }

  /**
   * It is rationed, since the last version but one costs its proposer no bond and needs an answer.
   */
  Plan withdrawAlone(int sender, Item.WithdrawAlone item, long height) {
    Refusal.INVALID.unless(
        accounts.directory().edition().hasLoneWithdrawals(),
        "the ledger's edition has no lone withdrawals");
    Held held = own(sender, item.channel());
    Status.Channel channel = held.status;
    Refusal.ALREADY_DONE.unless(
        item.sequence() == channel.lone().count(), "it is not the channel's next lone withdrawal");
    Refusal.ALREADY_DONE.unless(
        item.total() > channel.withdrawn().of(channel.sideOf(sender)),
        "that much has been withdrawn");
    Refusal.DISPUTED.unless(
        channel.isUsable() && channel.lone().window() == null,
        "the channel has been claimed, or is being withdrawn from");
    return opening(
            held,
            Dispute.Kind.LONE_WITHDRAWAL,
            item.version(),
            sender,
            height,
            (edit, window) -> edit.lone = edit.lone.asking(window, item.total()))
        .rationedIf(true);
  }

  /** Ends a lone withdrawal's window, and pays as much of it as is its sender's. */
  void payWithdrawal(int id) {
    Held held = get(id);
    Edit edit = new Edit(held);
    disputes.end(Dispute.keyOf(id));
    Side side = held.status.sideOf(requireNonNull(edit.lone.window()).sender());
    long own = held.shown().free(edit.deposited, edit.withdrawn).plus(edit.lone.proved()).of(side);
    long asked = edit.lone.total() - edit.withdrawn.of(side);
    edit.withdraw(side, Math.clamp(Math.min(asked, own), 0, edit.holds));
    edit.lone = edit.lone.ended();
    edit.save();
  }

  /** Adds to each side's proved sum. */
  void prove(int id, Amounts shares) {
    Edit edit = new Edit(get(id));
    edit.lone = edit.lone.withProved(edit.lone.proved().plus(shares));
    edit.save();
  }

  /** To show less than a lone withdrawal has shown means that version. */
  private Plan opening(
      Held held,
      Dispute.Kind kind,
      @Nullable Cosigned<ChannelVersion> version,
      int sender,
      long height,
      BiConsumer<Edit, Status.Window> effect) {
    int id = held.status.id();
    long number = Math.max(numberOf(version, id), held.status.shown());
    Refusal.EXPIRED.unless(number >= held.status.floor(), "a withdrawal has retired that version");
    return disputes.opening(
        new Disputes.Claim(Dispute.keyOf(id), kind, number, AnswerSizes.CHANNEL),
        sender,
        height,
        window -> {
          Edit edit = new Edit(held);
          edit.raiseTo(version);
          effect.accept(edit, window);
          edit.save();
        });
  }

  private static long numberOf(@Nullable Cosigned<ChannelVersion> version, int channel) {
    long number = version == null ? 0 : version.body().number();
    Refusal.INVALID.unless(
        version == null || (number > 0 && version.body().channel() == channel),
        "not a version of this channel");
    return number;
  }

  void create(int first, int second, long nonce, Amounts deposits) {
    int id = byId.size();
    Amounts none = Amounts.NONE;
    save(
        new Held(
            new Status.Channel(
                id,
                first,
                second,
                nonce,
                deposits,
                none,
                deposits.total(),
                0,
                null,
                false,
                0,
                none),
            null));
  }

  void show(Cosigned<ChannelVersion> version) {
    Edit edit = new Edit(get(version.body().channel()));
    edit.raiseTo(version);
    edit.save();
  }

  /** Ends the claim's window, and pays each side its free balance by the version that stands. */
  void close(int id) {
    Held held = get(id);
    Edit edit = new Edit(held);
    disputes.end(Dispute.keyOf(id));
    edit.window = null;
    edit.closed = true;
    edit.pay(held.shown().free(edit.deposited, edit.withdrawn));
    edit.save();
  }

  /** Pays the sides of a closed channel as far as it holds, and owes them the rest. */
  void pay(int id, Amounts due) {
    Edit edit = new Edit(get(id));
    edit.pay(due);
    edit.save();
  }

  /** The sender pays what the channel lacks, and is owed that. */
  void drawPot(int id, long total, int sender, long lacks) {
    Held held = get(id);
    Edit edit = new Edit(held);
    edit.holds -= total - lacks;
    if (lacks > 0) {
      accounts.credit(sender, -lacks);
      edit.pay(Amounts.seenBy(held.status.sideOf(sender), lacks, 0));
    }
    edit.save();
  }

  /** Draws a fast hand-off's pot. */
  void drawUnjudged(Status.Unjudged pot) {
    Edit edit = new Edit(get(pot.channel()));
    edit.holds -= pot.total();
    edit.unjudged++;
    edit.save();
  }

  /** Stops counting such a pot. A sender that has lost its bond may send no more from here. */
  void judged(Status.Unjudged pot, boolean bondLost) {
    Held held = get(pot.channel());
    Edit edit = new Edit(held);
    edit.unjudged--;
    edit.barred |= bondLost ? 1 << held.status.sideOf(pot.sender()).ordinal() : 0;
    edit.save();
  }

  void returnPot(int id, long total) {
    Edit edit = new Edit(get(id));
    edit.holds += total;
    edit.pay(Amounts.NONE);
    edit.save();
  }

  void restore(Held held) {
    Status.Channel channel = held.status;
    Held old = byId.put(channel.id(), held);
    if (old == null) {
      opened.add(new Opening(channel.first(), channel.second(), channel.nonce()));
      noteEnds(channel);
    }
    for (int account : channel.accounts()) {
      long before = old == null ? 0 : onDeposit(old.status, account);
      accounts.countInChannels(account, onDeposit(channel, account) - before);
    }
  }

  private void noteEnds(Status.Channel channel) {
    Malformed.unless(channel.id() < byId.size(), "channels are numbered without gaps");
    if (channel.id() >= ends.length()) {
      long[] longer = new long[2 * channel.id() + 2];
      Arrays.setAll(longer, id -> id < ends.length() ? ends.get(id) : 0);
      ends = new AtomicLongArray(longer);
    }
    ends.set(channel.id(), ChannelEnds.of(channel));
  }

  /** Capped by what the channel holds, so that money passed through it gives no lasting weight. */
  private static long onDeposit(Status.Channel channel, int account) {
    long net = channel.deposited().minus(channel.withdrawn()).of(channel.sideOf(account));
    return Math.clamp(net, 0, channel.holds());
  }

  /** A node that is off hears nothing of the window in which its keepers catch a cheat. */
  private int caughtIn(Status.Channel channel) {
    Dispute dispute = disputes.find(Dispute.keyOf(channel.id()));
    return dispute != null && dispute.forfeit() && accounts.directory().edition().namesCheats()
        ? Status.Channel.caught(channel.sideOf(dispute.accused()))
        : 0;
  }

  private void save(Held held) {
    restore(held);
    changes.note(held.status.id(), held.status);
  }

  /** The next state of a channel. */
  private final class Edit {
    private final Status.Channel old;
    private Amounts deposited;
    private Amounts withdrawn;
    private long holds;
    private long floor;
    private Status.@Nullable Window window;
    private boolean closed;
    private Amounts owed;
    private int unjudged;
    private int barred;
    private LoneWithdrawals lone;
    private @Nullable Cosigned<ChannelVersion> signed;

    Edit(Held held) {
      old = held.status;
      deposited = old.deposited();
      withdrawn = old.withdrawn();
      holds = old.holds();
      floor = old.floor();
      window = old.window();
      closed = old.closed();
      owed = old.owed();
      unjudged = old.unjudged();
      barred = old.barred() | caughtIn(old);
      lone = old.lone();
      signed = held.signed;
    }

    void raiseTo(@Nullable Cosigned<ChannelVersion> version) {
      if (version != null && (signed == null || version.body().number() > signed.body().number())) {
        signed = version;
        lone = lone.withProved(Amounts.NONE);
      }
    }

    void withdraw(Side side, long cents) {
      accounts.credit(side == Side.FIRST ? old.first() : old.second(), cents);
      withdrawn = withdrawn.plus(Amounts.seenBy(side, cents, 0));
      holds -= cents;
    }

    /** A negative sum adds to a side's debt, and a positive one pays that off first. */
    void pay(Amounts gross) {
      Amounts due = gross.minus(lone.debts());
      lone = lone.withDebts(Amounts.NONE.minus(due));
      owed =
          new Amounts(
              payOut(old.first(), owed.first() + Math.max(0, due.first())),
              payOut(old.second(), owed.second() + Math.max(0, due.second())));
    }

    /** Returns what stays owed. Two parties can sign any sum, so it is kept within range. */
    private long payOut(int account, long due) {
      long paid = Math.min(due, holds);
      holds -= paid;
      accounts.credit(account, paid);
      return Math.min(due - paid, In.MAX_CENTS);
    }

    void save() {
      long shown = signed == null ? 0 : signed.body().number();
      Status.Channel status =
          new Status.Channel(
              old.id(),
              old.first(),
              old.second(),
              old.nonce(),
              deposited,
              withdrawn,
              holds,
              floor,
              window,
              closed,
              shown,
              owed,
              unjudged,
              barred,
              lone);
      Channels.this.save(new Held(status, signed));
    }
  }
}
