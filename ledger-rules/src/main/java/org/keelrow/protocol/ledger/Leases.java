package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Prices;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.Refusal;

/** Leases: claims, hand-offs and the write-once verdict. */
final class Leases {
  /**
   * A lease that someone has brought to the ledger.
   *
   * @param proof the highest version shown, signed; encoded, because that halves its memory. Empty
   *     if a brief hand-off showed it
   * @param provedIn by hop, the last version of its channel in which its proxy was proved. Empty if
   *     none was
   * @param newer the term with the highest number that the ledger was given, if that is higher than
   *     the shown one's
   * @param noticedAt for each end, the height of its last notice under edition 4. Empty if there
   *     was none
   */
  record Held(
      LeaseTerms terms,
      Status.Lease status,
      Blob proof,
      List<Long> provedIn,
      LeaseVersion.@Nullable Active newer,
      List<Long> noticedAt)
      implements Table.Value {
    /** It stands where a status has its tag, and no status has this one. */
    private static final int PROVED = 0;

    // Nor has any one of these.
    private static final int NEWER = 255;
    private static final int NOTICED = 254;

    static Held read(In in) {
      LeaseTerms terms = LeaseTerms.read(in);
      List<Long> provedIn =
          in.skips(PROVED) ? in.list(LeaseTerms.MAX_HUBS + 1, In::count) : List.of();
      LeaseVersion.Active newer =
          in.skips(NEWER) ? (LeaseVersion.Active) LeaseVersion.read(in) : null;
      List<Long> noticedAt = in.skips(NOTICED) ? in.list(2, In::count) : List.of();
      return new Held(
          terms,
          Status.read(in, Status.Lease.class),
          Blob.read(in, AnswerSizes.LARGEST),
          provedIn,
          newer,
          noticedAt);
    }

    long provedIn(int hop) {
      return provedIn.isEmpty() ? 0 : provedIn.get(hop);
    }

    @Nullable SignedLease signed() {
      return proof.size() == 0 ? null : In.decode(proof.bytes(), SignedLease::read);
    }

    @Override
    public List<Integer> accounts() {
      return status.accounts();
    }

    @Override
    public boolean isFinished() {
      return status.window() == null && inPot() == 0;
    }

    @Override
    public Held withoutSignatures() {
      return new Held(terms, status, Blob.EMPTY, provedIn, newer, noticedAt);
    }

    @Override
    public long inPot() {
      return status.pot() != null && status.potPaid() == null ? terms.total() : 0;
    }

    @Override
    public void write(Out out) {
      out.put(terms);
      if (!provedIn.isEmpty()) {
        out.u8(PROVED).counts(provedIn);
      }
      if (newer != null) {
        out.u8(NEWER).put(newer);
      }
      if (!noticedAt.isEmpty()) {
        out.u8(NOTICED).counts(noticedAt);
      }
      out.put(status).put(proof);
    }
  }

  private final Params params;
  private final Accounts accounts;
  private final Channels channels;
  private final Disputes disputes;
  private final Changes changes;
  private final Table<Held> table;

  Leases(
      Params params,
      Accounts accounts,
      Channels channels,
      Disputes disputes,
      Changes changes,
      ColdRecords cold) {
    this.table = new Table<>(Table.Kind.LEASE, Held::read, cold);
    this.params = params;
    this.accounts = accounts;
    this.channels = channels;
    this.disputes = disputes;
    this.changes = changes;
  }

  Table<Held> table() {
    return table;
  }

  @Nullable Held find(Hash address) {
    return table.find(address);
  }

  Held get(Hash address) {
    return table.get(address);
  }

  Plan claim(int sender, Item.ClaimLease item, long height) {
    LeaseTerms terms = item.terms();
    Refusal.INVALID.unless(terms.parties().contains(sender), "the sender is not on the path");
    Held held = undecided(terms);
    Status.Lease lease = held.status;
    SignedLease signed = item.version();
    if (lease.unjudged() != null) {
      return claimPot(sender, lease.address(), signed, height);
    }
    if (signed == null) {
      Refusal.ALREADY_DONE.unless(
          lease.shown() == null && lease.window() == null, "the lease has been claimed");
      Refusal.NOT_READY.unless(height > terms.armBy() || isCut(terms), "arm-by has not passed");
    } else if (lease.window() != null || signed.version() instanceof LeaseVersion.Closed) {
      return answering(held, signed);
    } else {
      requireHigher(held, signed);
    }
    return opening(held, claimOn(held, Dispute.Kind.LEASE_CLAIM, 0), sender, signed, height)
        .rationedIf(signed == null);
  }

  /** Even an ACTIVE version is rationed, since a stale one sends the pot back unless answered. */
  Plan claimPot(int sender, Hash address, @Nullable SignedLease signed, long height) {
    Held held = get(address);
    Status.Lease lease = held.status;
    Refusal.INVALID.unless(lease.accounts().contains(sender), "the sender is not on the path");
    Status.Unjudged pot = lease.unjudged();
    if (pot == null) {
      throw Refusal.ALREADY_DONE.because("the lease has no pot to judge");
    }
    if (signed != null
        && (lease.window() != null || signed.version() instanceof LeaseVersion.Closed)) {
      return answering(held, signed);
    }
    Refusal.ALREADY_DONE.unless(lease.window() == null, "the lease has been claimed");
    // So that heights alone tell a window that judges the pot from one that came before it.
    Refusal.NOT_READY.unless(
        height > requireNonNull(lease.pot()).height(), "the hand-off is in this block");
    return opening(
            held, claimOn(held, Dispute.Kind.POT_CLAIM, pot.sender()), sender, signed, height)
        .rationedIf(true);
  }

  Plan handOffFast(int sender, Item.FastHandOff item, long height) {
    Refusal.INVALID.unless(!edition().isFirst(), "the ledger's edition has no fast hand-offs");
    LeaseTerms terms = item.terms();
    Status.Channel channel = channelFor(sender, terms, item.hop()).status();
    Held held = withNoPot(terms);
    // Otherwise a party could join the lease later, knowing nothing of its pot.
    Refusal.NOT_READY.unless(
        height > params.lastJoin(terms.armBy()) || isCut(terms), "parties may still join it");
    Refusal.WRONG_STATE.unless(!held.status.potReturned(), "its pot has gone back once");
    Refusal.WRONG_STATE.unless(!channel.bars(sender), "the sender has lost a pot's bond here");
    requireFunds(channel, terms);
    return Plan.spending(
            params.bond(),
            () -> {
              Edit edit = new Edit(held);
              edit.pot = new Status.Pot(item.hop(), height);
              edit.unjudged = new Status.Unjudged(sender, channel.id(), terms.total());
              accounts.postBond(sender, params.bond());
              channels.drawUnjudged(edit.unjudged);
              edit.save();
            })
        .at(priceOf(held));
  }

  Plan handOff(int sender, Item.HandOff item, long height) {
    LeaseTerms terms = item.terms();
    int hop = item.hop();
    Channels.Held channel = channelFor(sender, terms, hop);
    Held held = withNoPot(terms);
    requireGrounds(item, held.status.address(), versionFor(item), channel, height);
    long lacks = shortfall(channel.status(), item);
    return disputes
        .opening(
            claimOn(held, Dispute.Kind.HAND_OFF, 0),
            sender,
            height,
            window -> {
              channels.drawPot(channel.status().id(), terms.total(), sender, lacks);
              Edit edit = new Edit(held);
              edit.raiseTo(item.version(), !item.isBrief());
              edit.pot = new Status.Pot(hop, height);
              edit.window = window;
              edit.save();
            })
        .alsoSpending(lacks)
        .endingLateIf(item.isBrief())
        .at(priceOf(held));
  }

  /** It takes the place of a claim's window, or hubs could keep it out by claims. */
  Plan notice(int sender, Item.LeaseNotice item, long height) {
    LeaseTerms terms = item.terms();
    int end = List.of(terms.parties().getFirst(), terms.parties().getLast()).indexOf(sender);
    Refusal.INVALID.unless(end >= 0, "the sender is not an end of the lease");
    Refusal.NOT_READY.unless(height > terms.armBy(), "arm-by has not passed");
    Held held = withNoPot(terms);
    int hop = end * terms.hubs();
    List<Long> noticedAt =
        edition().stopsInterest() ? held.noticedAt : spending(held, end, item, height);
    // Otherwise its keepers would pay a fee for it in every window.
    Refusal.ALREADY_DONE.unless(
        held.status.stoppedAt() == 0 || canDraw(held, hop, height + params.window()),
        "the interest has stopped, and a notice could hand nothing off");
    Dispute open = disputes.find(held.status.address());
    Refusal.ALREADY_DONE.unless(
        open == null || open.kind() != Dispute.Kind.LEASE_NOTICE, "a notice is open");
    return disputes
        .opening(
            claimOn(held, Dispute.Kind.LEASE_NOTICE, hop),
            sender,
            height,
            window -> {
              Edit edit = new Edit(held);
              edit.noticedAt = noticedAt;
              edit.window = window;
              edit.save();
            })
        .at(priceOf(held))
        .rationedIf(true);
  }

  /** Edition 4 takes a notice once, whatever comes of it. */
  private static List<Long> spending(Held held, int end, Item.LeaseNotice item, long height) {
    List<Long> noticedAt =
        new ArrayList<>(held.noticedAt.isEmpty() ? List.of(0L, 0L) : held.noticedAt);
    Refusal.ALREADY_DONE.unless(
        noticedAt.set(end, height) < item.due().height(), "the notice has been given");
    return List.copyOf(noticedAt);
  }

  /**
   * No version can have come to count in the notice's window, so the pot needs no other. A hub can
   * see to it that there is no pot to draw, so the interest stops either way.
   */
  void endNotice(Hash address, int hop, long height) {
    Held held = get(address);
    if (canDraw(held, hop, height)) {
      channels.drawPot(
          held.terms.channels().get(hop),
          held.terms.total(),
          requireNonNull(held.status.window()).sender(),
          0);
      Edit edit = new Edit(held);
      edit.pot = new Status.Pot(hop, height);
      edit.save();
    } else if (edition().stopsInterest()
        && held.status.pot() == null
        && held.status.shown() != null) {
      Edit edit = new Edit(held);
      edit.stopInterest(height);
      edit.save();
    }
    decide(address);
  }

  private boolean canDraw(Held held, int hop, long height) {
    Channels.Held channel = channels.find(held.terms.channels().get(hop));
    return held.status.pot() == null
        && held.status.shown() instanceof LeaseVersion.Active term
        && height <= term.deadline()
        && channel != null
        && carries(channel.status(), held.terms, hop)
        && channel.status().holds() >= held.terms.total();
  }

  /**
   * What a hand-off stands on: the version that it shows, or else the one that the ledger holds.
   */
  @Nullable LeaseVersion versionFor(Item.HandOff item) {
    if (item.version() != null) {
      return item.version().version();
    }
    Held held = find(item.terms().address());
    return held == null ? null : held.status.shown();
  }

  /** Whether this is the channel that the terms name for a hop, between that hop's parties. */
  static boolean carries(Status.Channel channel, LeaseTerms terms, int hop) {
    return terms.channels().get(hop) == channel.id()
        && channel.joins(terms.parties().get(hop), terms.parties().get(hop + 1));
  }

  /** Takes a higher version. CLOSED gives the verdict at once. */
  void show(Held held, SignedLease signed) {
    Edit edit = new Edit(held);
    edit.raiseTo(signed, true);
    if (signed.version() instanceof LeaseVersion.Closed closed) {
      edit.verdict = closed.verdict();
      Dispute dispute = disputes.find(edit.address);
      edit.endUnjudged(
          dispute != null && dispute.kind() == Dispute.Kind.POT_CLAIM && dispute.forfeit());
      edit.returnPot();
      edit.endWindow();
    }
    edit.save();
  }

  /** What the ledger has of a lease. Where the edition would keep no term, none is newer. */
  Given given(Hash lease) {
    Held held = get(lease);
    Given shown = Given.shownBy(held.status);
    if (held.status.shown() == null
        ? !edition().notesEveryTerm()
        : !edition().paysByTheNewestTerm()) {
      return new Given(shown.rank(), Integer.MAX_VALUE);
    }
    return held.newer == null ? shown : new Given(shown.rank(), held.newer.number());
  }

  /**
   * Keeps the newest term for its price. That takes no room in a block, so nothing displaces it.
   */
  void noteIfNewest(Answer.OnLease answer) {
    if (answer.version().version() instanceof LeaseVersion.Active term
        && term.number() > given(answer.lease()).term()) {
      Held held = get(answer.lease());
      restore(new Held(held.terms, held.status, held.proof, held.provedIn, term, held.noticedAt));
    }
  }

  private boolean isNewer(@Nullable LeaseVersion one, @Nullable LeaseVersion other) {
    return one instanceof LeaseVersion.Active later
        && other instanceof LeaseVersion.Active earlier
        && later.number() > earlier.number()
        && edition().paysByTheNewestTerm();
  }

  /** Ends a lease's window. */
  void decide(Hash address) {
    Held held = get(address);
    Edit edit = new Edit(held);
    Status.Pot pot = edit.pot;
    if (edit.shown == null) {
      edit.verdict = new Verdict.Voided();
      edit.endUnjudged(true);
      edit.returnPot();
    } else if (pot != null
        && edit.shown instanceof LeaseVersion.Active active
        && (edit.unjudged == null || held.status.isBeingJudged())) {
      boolean late = edit.unjudged != null && active.deadline() < pot.height();
      edit.endUnjudged(late);
      if (late) {
        edit.returnPot();
        edit.potReturned = true;
        // It has kept out every notice meanwhile.
        edit.stopInterest(pot.height());
      } else {
        long total = held.terms.total();
        LeaseVersion.Active paid =
            held.newer != null && held.newer.reprices(active, total, params.blockMs())
                ? held.newer.endingAt(Math.max(active.deadline(), held.newer.deadline()))
                : active;
        edit.verdict =
            paid.handedOff(
                pot.hop(), held.status.earnsUntil(pot.height()), total, params.blockMs());
      }
    }
    edit.endWindow();
    edit.save();
  }

  void markProxyPaid(Held held, int hop) {
    Edit edit = new Edit(held);
    edit.paidHops |= 1 << hop;
    edit.save();
  }

  /** Its status does not show this, since only the channel's parties care. */
  void markProved(Held held, int hop, long version) {
    List<Long> versions =
        IntStream.rangeClosed(0, held.terms.hubs())
            .mapToObj(j -> j == hop ? version : held.provedIn(j))
            .toList();
    restore(new Held(held.terms, held.status, held.proof, versions, held.newer, held.noticedAt));
  }

  void markPotPaid(Held held, Amounts split) {
    Edit edit = new Edit(held);
    edit.potPaid = split;
    edit.save();
  }

  void restore(Held held) {
    table.put(held.status.address(), held);
  }

  /**
   * A hand-off is in time, or proves its proxy in a closed channel. Until the deadline the
   * channel's other party keeps what answers a stale one, whether the channel is open or not. The
   * first edition takes only the brief form there.
   */
  private void requireGrounds(
      Item.HandOff item,
      Hash lease,
      @Nullable LeaseVersion version,
      Channels.Held channel,
      long height) {
    if (!(version instanceof LeaseVersion.Active active)) {
      throw Refusal.INVALID.because("a hand-off shows an ACTIVE version");
    }
    Item.Proven proven = item.proxy();
    if (proven != null) {
      channel.requireProxy(proven);
      Refusal.INVALID.unless(proven.proxy().lease().equals(lease), "another lease's proxy");
      Refusal.INVALID.unless(!proven.proxy().isStub(), "a stub holds no stakes");

      return;
    }
    Refusal.WRONG_STATE.unless(
        item.isBrief() || !channel.status().closed() || !edition().isFirst(),
        "the channel is closed: show the proxy");
    Refusal.EXPIRED.unless(height <= active.deadline(), "the deadline has passed");
  }

  /** Whether a channel of its path has been claimed, after which nobody joins it. */
  private boolean isCut(LeaseTerms terms) {
    return edition().hasTail()
        && terms.channels().stream()
            .map(channels::find)
            .anyMatch(channel -> channel != null && !channel.status().isUsable());
  }

  /** Shows a version with no new window, as an answer does. */
  private Plan answering(Held held, SignedLease signed) {
    requireHigher(held, signed);
    return Plan.of(() -> show(held, signed)).at(priceOf(held));
  }

  private Plan opening(
      Held held, Disputes.Claim claim, int sender, @Nullable SignedLease signed, long height) {
    return disputes
        .opening(
            claim,
            sender,
            height,
            window -> {
              Edit edit = new Edit(held);
              edit.raiseTo(signed, true);
              edit.window = window;
              edit.save();
            })
        .at(priceOf(held));
  }

  private static void requireHigher(Held held, SignedLease signed) {
    Refusal.ALREADY_DONE.unless(
        signed.version().rank() > held.status.shownRank(), "the ledger holds as high a version");
  }

  /**
   * What the sender adds to the pot from its account. Otherwise a neighbour could withdraw alone
   * under one version, close at another that gives it a cent less, and so block this hand-off for
   * good.
   */
  private static long shortfall(Status.Channel channel, Item.HandOff item) {
    long lacks = Math.max(0, item.terms().total() - channel.holds());
    if (item.proxy() == null || lacks > channel.lone().debts().total()) {
      requireFunds(channel, item.terms());
    }
    return lacks;
  }

  private static void requireFunds(Status.Channel channel, LeaseTerms terms) {
    Refusal.INSUFFICIENT_FUNDS.unless(
        channel.holds() >= terms.total(), "the channel holds less than the lease's total");
  }

  /** The channel that the sender may hand this hop off from. */
  private Channels.Held channelFor(int sender, LeaseTerms terms, int hop) {
    Refusal.INVALID.unless(hop < terms.channels().size(), "no such hop");
    Channels.Held channel = channels.own(sender, terms.channels().get(hop));
    Refusal.INVALID.unless(
        carries(channel.status(), terms, hop), "the channel does not join that hop's parties");
    return channel;
  }

  /** The first hand-off wins, and nothing displaces it, since others may have repaid on it. */
  private Held withNoPot(LeaseTerms terms) {
    Held held = undecided(terms);
    Refusal.ALREADY_DONE.unless(held.status.pot() == null, "the lease has been handed off");
    return held;
  }

  /** The lease with these terms, blank if it is new to the ledger. It must have no verdict. */
  private Held undecided(LeaseTerms terms) {
    Hash address = terms.address();
    Held held = find(address);
    if (held == null) {
      terms.parties().forEach(accounts::requireKnown);
      return new Held(
          terms,
          new Status.Lease(address, terms.parties(), null, null, null, null, null, 0),
          Blob.EMPTY,
          List.of(),
          null,
          List.of());
    }
    Refusal.ALREADY_DONE.unless(held.status.verdict() == null, "the lease has its verdict");
    return held;
  }

  private Edition edition() {
    return accounts.directory().edition();
  }

  private long priceOf(Held held) {
    boolean isNew = !table.has(held.status.address());
    return isNew ? Prices.ofRecord(edition(), params) : 0;
  }

  private static Disputes.Claim claimOn(Held held, Dispute.Kind kind, int claimed) {
    return new Disputes.Claim(
        held.status.address(), kind, claimed, AnswerSizes.lease(held.terms.hubs()));
  }

  /** The next state of a lease. */
  private final class Edit {
    private final LeaseTerms terms;
    private final Hash address;
    private final List<Long> provedIn;
    private Blob proof;
    private List<Long> noticedAt;
    private @Nullable LeaseVersion shown;
    private LeaseVersion.@Nullable Active newer;
    private Status.@Nullable Window window;
    private Status.@Nullable Pot pot;
    private @Nullable Verdict verdict;
    private @Nullable Amounts potPaid;
    private int paidHops;
    private Status.@Nullable Unjudged unjudged;
    private boolean potReturned;
    private long stoppedAt;

    Edit(Held held) {
      terms = held.terms;
      address = held.status.address();
      proof = held.proof;
      provedIn = held.provedIn;
      shown = held.status.shown();
      newer = held.newer;
      noticedAt = held.noticedAt;
      window = held.status.window();
      pot = held.status.pot();
      verdict = held.status.verdict();
      potPaid = held.status.potPaid();
      paidHops = held.status.paidHops();
      unjudged = held.status.unjudged();
      potReturned = held.status.potReturned();
      stoppedAt = held.status.stoppedAt();
    }

    void stopInterest(long height) {
      if (edition().stopsInterest() && stoppedAt == 0) {
        stoppedAt = height;
      }
    }

    void raiseTo(@Nullable SignedLease signed, boolean complete) {
      if (signed == null) {
        return;
      }
      LeaseVersion outranked = signed.version();
      if (shown == null || signed.version().rank() > shown.rank()) {
        outranked = shown;
        shown = signed.version();
        proof = complete ? new Blob(signed.encode()) : Blob.EMPTY;
      }
      LeaseVersion newest = newer == null || isNewer(outranked, newer) ? outranked : newer;
      newer = isNewer(newest, shown) ? (LeaseVersion.Active) newest : null;
    }

    /** Ends the bond of a fast hand-off, if there is one. */
    void endUnjudged(boolean bondLost) {
      if (unjudged != null) {
        accounts.endBond(unjudged.sender(), params.bond(), bondLost);
        channels.judged(unjudged, bondLost);
        unjudged = null;
      }
    }

    void returnPot() {
      if (pot != null) {
        channels.returnPot(terms.channels().get(pot.hop()), terms.total());
        pot = null;
      }
    }

    void endWindow() {
      if (window != null) {
        disputes.end(address);
        window = null;
      }
    }

    void save() {
      Status.Lease status =
          new Status.Lease(
              address,
              terms.parties(),
              shown,
              window,
              pot,
              verdict,
              potPaid,
              paidHops,
              unjudged,
              potReturned,
              stoppedAt);
      restore(new Held(terms, status, proof, provedIn, newer, noticedAt));
      changes.note(address, status);
    }
  }
}
