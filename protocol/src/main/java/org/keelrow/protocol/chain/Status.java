package org.keelrow.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;

/** All that a follower needs to know about one object on the ledger. A later one replaces it. */
public sealed interface Status extends Writable
    permits Status.Rules,
        Status.Time,
        Status.Listing,
        Status.Balance,
        Status.Channel,
        Status.Lease,
        Status.Contract,
        Status.Fixing,
        Payment {
  /** The accounts that it concerns. */
  List<Integer> accounts();

  /** The window in which a higher version can be shown, if one is open. */
  default @Nullable Window answerWindow() {
    return switch (this) {
      case Channel channel -> channel.window != null ? channel.window : channel.lone.window();
      case Lease lease -> lease.window;
      case Contract contract -> contract.window;
      default -> null;
    };
  }

  /** Whether every follower gets it, to keep its {@link Directory}. */
  default boolean isPublic() {
    return !(this instanceof Balance || this instanceof Lease || this instanceof Contract);
  }

  static Status read(In in) {
    return switch (in.u8()) {
      case 1 -> Listing.read(in, false);
      case Listing.WITH_A_RISE -> Listing.read(in, true);
      case 2 -> Balance.read(in, false);
      case Balance.BANKED -> Balance.read(in, true);
      case Payment.TAG -> Payment.readBody(in);
      case 3 -> Channel.read(in, 3);
      case 4 -> Lease.read(in, 4);
      case 5 -> Contract.read(in, false);
      case Contract.THAWABLE -> Contract.read(in, true);
      case Contract.NOTICED ->
          Contract.read(in, true).with(new Noticed(in.count(), in.count(), in.count()));
      case 6 -> new Fixing(in.id(), in.text(40), in.id(), in.count(), in.cents(), in.count());
      case 7 -> new Rules(Edition.read(in), in.count());
      case 8 -> new Time(in.count(), in.count());
      case Fixing.TAG -> Fixing.read(in);
      case 9 -> Channel.read(in, 9);
      case Channel.WITHDRAWN_ALONE -> Channel.read(in, Channel.WITHDRAWN_ALONE);
      case 10 -> Lease.read(in, 10);
      case Lease.STOPPED -> Lease.read(in, Lease.STOPPED);
      default -> throw new Malformed("unknown status");
    };
  }

  static <S extends Status> S read(In in, Class<S> kind) {
    Status status = read(in);
    Malformed.unless(kind.isInstance(status), "a status of the wrong kind");
    return kind.cast(status);
  }

  /**
   * An open dispute window.
   *
   * @param end the last block that can hold an answer; the dispute is decided at that block's end
   */
  record Window(int sender, long opened, long end) implements Writable {
    static Window read(In in) {
      return new Window(in.id(), in.count(), in.count());
    }

    @Override
    public void write(Out out) {
      out.count(sender).count(opened).count(end);
    }
  }

  /** The edition that is in force from a height on. The first edition has no status. */
  record Rules(Edition edition, long from) implements Status {
    @Override
    public List<Integer> accounts() {
      return List.of();
    }

    @Override
    public void write(Out out) {
      out.u8(7).put(edition).count(from);
    }
  }

  /** A block's time by the replicas' clocks. Every one is kept; see {@link BlockTimes}. */
  record Time(long height, long epochMs) implements Status {
    @Override
    public List<Integer> accounts() {
      return List.of();
    }

    @Override
    public void write(Out out) {
      out.u8(8).count(height).count(epochMs);
    }
  }

  /**
   * An entry of the directory. Genesis entries have revision 0.
   *
   * @param roseAt when it last raised its rate or began to lend; 0 if not since edition 1
   */
  record Listing(int account, Blob key, long revision, Profile profile, long roseAt)
      implements Status {
    static final int WITH_A_RISE = 21;

    public Listing(int account, Blob key, long revision, Profile profile) {
      this(account, key, revision, profile, 0);
    }

    private static Listing read(In in, boolean rose) {
      var listing =
          new Listing(
              in.id(), Blob.read(in, 32), in.count(), Profile.read(in), rose ? in.count() : 0);
      Malformed.unless(rose == (listing.roseAt > 0), "a listing in the wrong layout");
      return listing;
    }

    @Override
    public List<Integer> accounts() {
      return List.of(account);
    }

    @Override
    public void write(Out out) {
      out.u8(roseAt == 0 ? 1 : WITH_A_RISE).count(account).put(key).count(revision).put(profile);
      if (roseAt > 0) {
        out.count(roseAt);
      }
    }
  }

  /**
   * An account's money outside channels and pots.
   *
   * @param bonded cents at stake in open windows, not part of {@code free}
   * @param feesPaid all fees so far; they are burnt
   * @param bondsLost all bonds lost so far; they are burnt
   * @param transfers how many of its {@link Item.Sequenced} items have acted
   */
  record Balance(
      int account,
      long free,
      long bonded,
      long feesPaid,
      long bondsLost,
      long transfers,
      Banked banked)
      implements Status {
    static final int BANKED = 41;

    public Balance(
        int account, long free, long bonded, long feesPaid, long bondsLost, long transfers) {
      this(account, free, bonded, feesPaid, bondsLost, transfers, Banked.NONE);
    }

    private static Balance read(In in, boolean banked) {
      var balance =
          new Balance(
              in.id(),
              in.count(),
              in.count(),
              in.count(),
              in.count(),
              in.count(),
              banked ? Banked.read(in) : Banked.NONE);
      Malformed.unless(
          banked != balance.banked.equals(Banked.NONE), "a balance in the wrong layout");
      return balance;
    }

    @Override
    public List<Integer> accounts() {
      return List.of(account);
    }

    @Override
    public void write(Out out) {
      boolean plain = banked.equals(Banked.NONE);
      out.u8(plain ? 2 : BANKED)
          .count(account)
          .count(free)
          .count(bonded)
          .count(feesPaid)
          .count(bondsLost);
      out.count(transfers);
      if (!plain) {
        out.put(banked);
      }
    }
  }

  /**
   * A channel.
   *
   * @param holds the cents in it now
   * @param floor the lowest version that a claim may show
   * @param shown the number of the highest version shown, which stands once it is closed
   * @param owed payments that wait for a pending hand-off's pot to come back
   * @param unjudged how many fast hand-offs' pots were drawn from it and may yet come back
   * @param barred bit 0 or 1 is set once the first or second side has lost such a pot's bond, and
   *     bit 2 or 3 once it has shown a version that it had revoked
   */
  record Channel(
      int id,
      int first,
      int second,
      long nonce,
      Amounts deposited,
      Amounts withdrawn,
      long holds,
      long floor,
      @Nullable Window window,
      boolean closed,
      long shown,
      Amounts owed,
      int unjudged,
      int barred,
      LoneWithdrawals lone)
      implements Status {
    static final int WITHDRAWN_ALONE = 23;

    /** One that has had no fast hand-off. */
    public Channel(
        int id,
        int first,
        int second,
        long nonce,
        Amounts deposited,
        Amounts withdrawn,
        long holds,
        long floor,
        @Nullable Window window,
        boolean closed,
        long shown,
        Amounts owed) {
      this(
          id,
          first,
          second,
          nonce,
          deposited,
          withdrawn,
          holds,
          floor,
          window,
          closed,
          shown,
          owed,
          0,
          0,
          LoneWithdrawals.NONE);
    }

    static Channel read(In in, int tag) {
      boolean extended = tag != 3;
      Channel channel =
          new Channel(
              in.id(),
              in.id(),
              in.id(),
              in.count(),
              Amounts.read(in),
              Amounts.read(in),
              in.count(),
              in.count(),
              in.maybe(Window::read),
              in.flag(),
              in.count(),
              Amounts.read(in),
              extended ? in.id() : 0,
              extended ? in.id() : 0,
              tag == WITHDRAWN_ALONE ? LoneWithdrawals.read(in) : LoneWithdrawals.NONE);
      Malformed.unless(channel.tag() == tag, "a channel's status in the wrong layout");
      return channel;
    }

    private int tag() {
      return lone.count() > 0 ? WITHDRAWN_ALONE : unjudged > 0 || barred > 0 ? 9 : 3;
    }

    /** Whether this party may send no more fast hand-offs from it. */
    public boolean bars(int account) {
      return (barred >> sideOf(account).ordinal() & 1) == 1;
    }

    /** Whether an answer has proved that the account showed a version which it had revoked. */
    public boolean hasCaught(int account) {
      return (barred & caught(sideOf(account))) != 0;
    }

    public static int caught(Side side) {
      return 4 << side.ordinal();
    }

    /** Whether it has had no claim. */
    public boolean isUsable() {
      return window == null && !closed;
    }

    public Side sideOf(int account) {
      return account == first ? Side.FIRST : Side.SECOND;
    }

    public int peerOf(int account) {
      return account == first ? second : first;
    }

    public boolean joins(int one, int other) {
      return (first == one && second == other) || (first == other && second == one);
    }

    @Override
    public List<Integer> accounts() {
      return List.of(first, second);
    }

    @Override
    public void write(Out out) {
      out.u8(tag()).count(id).count(first).count(second).count(nonce).put(deposited).put(withdrawn);
      out.count(holds).count(floor).maybe(window).flag(closed).count(shown).put(owed);
      if (tag() != 3) {
        out.count(unjudged).count(barred);
      }
      if (tag() == WITHDRAWN_ALONE) {
        out.put(lone);
      }
    }
  }

  /** A hand-off that is pending, or that the verdict upheld. */
  record Pot(int hop, long height) implements Writable {
    static Pot read(In in) {
      return new Pot(in.id(), in.count());
    }

    @Override
    public void write(Out out) {
      out.count(hop).count(height);
    }
  }

  /**
   * What is known of a fast hand-off's pot until it is judged.
   *
   * @param sender whose bond is held
   * @param total the cents that it took from the channel
   */
  record Unjudged(int sender, int channel, long total) implements Writable {
    static Unjudged read(In in) {
      return new Unjudged(in.id(), in.id(), in.cents());
    }

    @Override
    public void write(Out out) {
      out.count(sender).count(channel).count(total);
    }
  }

  /**
   * A lease that someone has brought to the ledger.
   *
   * @param accounts the parties on its path
   * @param shown the highest version shown; the ledger also keeps its signatures
   * @param pot absent if there was no hand-off, or its money went back to the channel
   * @param potPaid what the pot paid A and B, once it has
   * @param paidHops bit j is set once hop j's proxy has been paid from its closed channel
   * @param unjudged present while the pot is a fast hand-off's and has not been judged
   * @param potReturned whether such a pot came too late and went back; only full hand-offs follow
   * @param stoppedAt the height of its first notice's end or fast hand-off that left no pot, or 0
   */
  record Lease(
      Hash address,
      List<Integer> accounts,
      @Nullable LeaseVersion shown,
      @Nullable Window window,
      @Nullable Pot pot,
      @Nullable Verdict verdict,
      @Nullable Amounts potPaid,
      int paidHops,
      @Nullable Unjudged unjudged,
      boolean potReturned,
      long stoppedAt)
      implements Status {
    static final int STOPPED = 29;

    /** One whose interest has not been stopped. */
    public Lease(
        Hash address,
        List<Integer> accounts,
        @Nullable LeaseVersion shown,
        @Nullable Window window,
        @Nullable Pot pot,
        @Nullable Verdict verdict,
        @Nullable Amounts potPaid,
        int paidHops,
        @Nullable Unjudged unjudged,
        boolean potReturned) {
      this(
          address,
          accounts,
          shown,
          window,
          pot,
          verdict,
          potPaid,
          paidHops,
          unjudged,
          potReturned,
          0);
    }

    /** One that has had no fast hand-off. */
    public Lease(
        Hash address,
        List<Integer> accounts,
        @Nullable LeaseVersion shown,
        @Nullable Window window,
        @Nullable Pot pot,
        @Nullable Verdict verdict,
        @Nullable Amounts potPaid,
        int paidHops) {
      this(address, accounts, shown, window, pot, verdict, potPaid, paidHops, null, false);
    }

    static Lease read(In in, int tag) {
      boolean extended = tag != 4;
      Lease lease =
          new Lease(
              Hash.read(in),
              in.list(LeaseTerms.MAX_HUBS + 2, In::id),
              in.maybe(LeaseVersion::read),
              in.maybe(Window::read),
              in.maybe(Pot::read),
              in.maybe(Verdict::read),
              in.maybe(Amounts::read),
              in.id(),
              extended ? in.maybe(Unjudged::read) : null,
              extended && in.flag(),
              tag == STOPPED ? in.count() : 0);
      Malformed.unless(lease.tag() == tag, "a lease's status in the wrong layout");
      return lease;
    }

    private int tag() {
      return stoppedAt > 0 ? STOPPED : unjudged != null || potReturned ? 10 : 4;
    }

    /** The height up to which it earns, if it ends at this one. */
    public long earnsUntil(long end) {
      return stoppedAt > 0 ? Math.min(stoppedAt, end) : end;
    }

    /** Whether the open window will judge the pot. One from before the hand-off will not. */
    public boolean isBeingJudged() {
      return unjudged != null && pot != null && window != null && window.opened() > pot.height();
    }

    public long shownRank() {
      return shown == null ? 0 : shown.rank();
    }

    public boolean hasPaid(int hop) {
      return (paidHops >> hop & 1) == 1;
    }

    @Override
    public void write(Out out) {
      out.u8(tag()).put(address).counts(accounts).maybe(shown).maybe(window).maybe(pot);
      out.maybe(verdict).maybe(potPaid).count(paidHops);
      if (tag() != 4) {
        out.maybe(unjudged).flag(potReturned);
      }
      if (tag() == STOPPED) {
        out.count(stoppedAt);
      }
    }
  }

  /**
   * What notices have done to a contract that is still unclaimed.
   *
   * @param floor the number that its last thaw gave, or 0. What is shown may now be higher
   * @param awaited the lowest number that keeps the open notice from freezing the contract, or 0 if
   *     none is needed
   * @param inquiredAt the height at which the last inquiry that ran to its end opened, or 0
   */
  record Noticed(long floor, long awaited, long inquiredAt) {
    public boolean mayFreeze() {
      return awaited != Item.ContractNotice.INQUIRY;
    }

    /** A notice lapses into an inquiry once what it awaits is shown. */
    public Noticed once(ContractVersion shown) {
      return shown.number() < awaited
          ? this
          : new Noticed(floor, Item.ContractNotice.INQUIRY, inquiredAt);
    }
  }

  /**
   * A contract that has been claimed. It is frozen once its window has ended, until a thaw.
   *
   * @param claimedAt once it has frozen under an edition with thaws, its claim's height; else 0
   * @param bondLost whether that claim was of a version that its sender had revoked
   * @param thawed whether it is unclaimed again. What is shown is then its floor.
   */
  record Contract(
      Hash address,
      int first,
      int second,
      ContractVersion shown,
      @Nullable Window window,
      long claimedAt,
      boolean bondLost,
      boolean thawed,
      @Nullable Noticed noticed)
      implements Status {
    static final int THAWABLE = 22;
    static final int NOTICED = 28;

    public Contract(
        Hash address,
        int first,
        int second,
        ContractVersion shown,
        @Nullable Window window,
        long claimedAt,
        boolean bondLost,
        boolean thawed) {
      this(address, first, second, shown, window, claimedAt, bondLost, thawed, null);
    }

    private Contract with(Noticed by) {
      return new Contract(address, first, second, shown, window, claimedAt, bondLost, thawed, by);
    }

    /** While it is unclaimed, the highest number that a thaw has retired. */
    public long floor() {
      return noticed == null ? shown.number() : noticed.floor();
    }

    public Contract(
        Hash address, int first, int second, ContractVersion shown, @Nullable Window window) {
      this(address, first, second, shown, window, 0, false, false);
    }

    public boolean isFrozen() {
      return window == null && !thawed;
    }

    static Contract read(In in, boolean more) {
      return new Contract(
          Hash.read(in),
          in.id(),
          in.id(),
          ContractVersion.read(in),
          in.maybe(Window::read),
          more ? in.count() : 0,
          more && in.flag(),
          more && in.flag());
    }

    @Override
    public List<Integer> accounts() {
      return List.of(first, second);
    }

    @Override
    public void write(Out out) {
      boolean more = claimedAt > 0 || bondLost || thawed || noticed != null;
      out.u8(noticed != null ? NOTICED : more ? THAWABLE : 5)
          .put(address)
          .count(first)
          .count(second)
          .put(shown)
          .maybe(window);
      if (more) {
        out.count(claimedAt).flag(bondLost).flag(thawed);
      }
      if (noticed != null) {
        out.count(noticed.floor()).count(noticed.awaited()).count(noticed.inquiredAt());
      }
    }
  }

  /** One revision of an {@link Item.PostFixing}, posted at a height. Every revision is kept. */
  record Fixing(
      int publisher,
      String index,
      int date,
      long revision,
      long value,
      long height,
      String unit,
      boolean holiday)
      implements Status {
    static final int TAG = 20;

    public Fixing(int publisher, String index, int date, long revision, long value, long height) {
      this(publisher, index, date, revision, value, height, "", false);
    }

    static Fixing read(In in) {
      Fixing fixing =
          new Fixing(
              in.id(),
              in.text(40),
              in.id(),
              in.count(),
              in.cents(),
              in.count(),
              in.text(Item.PostFixing.MAX_UNIT),
              in.flag());
      Malformed.unless(!fixing.isBare(), "a bare fixing has a layout of its own");
      return fixing;
    }

    public boolean isBare() {
      return unit.isEmpty() && !holiday;
    }

    @Override
    public List<Integer> accounts() {
      return List.of(publisher);
    }

    @Override
    public void write(Out out) {
      out.u8(isBare() ? 6 : TAG).count(publisher).text(index).count(date).count(revision);
      out.count(value).count(height);
      if (!isBare()) {
        out.text(unit).flag(holiday);
      }
    }
  }
}
