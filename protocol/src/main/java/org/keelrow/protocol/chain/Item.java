package org.keelrow.protocol.chain;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Domain;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.rules.Refusal;

/** One step in a transaction. Repeating an item that has taken effect changes nothing. */
public sealed interface Item extends Writable {
  static Item read(In in) {
    return switch (in.u8()) {
      case 1 -> new Register(Blob.read(in, 32), Profile.read(in), Signature.read(in), in.cents());
      case 2 -> new Publish(in.count(), Profile.read(in));
      case 3 -> new Transfer(in.count(), in.id(), in.cents());
      case Transfer.WITH_A_REFERENCE -> Transfer.readWithReference(in);
      case Redeem.TAG -> new Redeem(in.count(), in.id(), in.cents(), in.text(Payment.MAX_TEXT));
      case Endorse.TAG -> new Endorse(in.count(), IssuerOrder.read(in));
      case 4 -> new OpenChannel(in.id(), in.count(), in.cents());
      case 5 -> new Deposit(in.id(), in.cents());
      case 6 -> new Withdraw(Cosigned.read(in, Withdrawal::read));
      case 7 -> new PostFixing(in.text(40), in.id(), in.count(), in.cents());
      case 8 -> new ClaimChannel(in.id(), in.maybe(i -> Cosigned.read(i, ChannelVersion::read)));
      case 9 -> new ClaimLease(LeaseTerms.read(in), in.maybe(SignedLease::read));
      case 10 ->
          new ClaimContract(
              ContractTerms.read(in), in.maybe(i -> Cosigned.read(i, ContractVersion::read)));
      case ClaimContract.AT_A_FLOOR -> new ClaimContract(ContractTerms.read(in), null, named(in));
      case HandOff.TAG -> HandOff.readFull(in);
      case 12 -> new PayProxy(in.id(), Proven.read(in));
      case 13 -> new ReleasePot(Cosigned.read(in, Release::read));
      case 14 -> new CollectPot(Hash.read(in));
      case PostFixing.TAG ->
          new PostFixing(
                  in.text(40),
                  in.id(),
                  in.count(),
                  in.cents(),
                  in.text(PostFixing.MAX_UNIT),
                  in.flag())
              .notBare();
      case HandOff.BRIEF_TAG -> HandOff.readBrief(in);
      case HandOff.MERGED_TAG -> HandOff.readMerged(in);
      case 17 -> new FastHandOff(LeaseTerms.read(in), in.id());
      case ShortHandOff.TAG -> ShortHandOff.read(in);
      case 18 -> new ClaimPot(Hash.read(in), in.maybe(SignedLease::read));
      case ThawContract.TAG -> new ThawContract(Cosigned.read(in, Thaw::read));
      case WithdrawAlone.TAG ->
          new WithdrawAlone(
              in.id(),
              in.count(),
              in.cents(),
              in.maybe(i -> Cosigned.read(i, ChannelVersion::read)));
      case ProveProxy.TAG -> new ProveProxy(in.id(), Proven.read(in), 0);
      case ProveProxy.IN_A_VERSION -> new ProveProxy(in.id(), Proven.read(in), named(in));
      case ContractNotice.TAG ->
          new ContractNotice(
              ContractTerms.read(in),
              in.maybe(i -> Cosigned.read(i, ContractVersion::read)),
              in.count(),
              Notice.Due.read(in));
      case LeaseNotice.TAG -> new LeaseNotice(LeaseTerms.read(in), in.count(), Notice.Due.read(in));
      default -> throw new Malformed("unknown item");
    };
  }

  /** The number of the version that an item names. One that names none has another layout. */
  private static long named(In in) {
    long number = in.count();
    Malformed.unless(number > 0, "an item in the wrong layout");
    return number;
  }

  /** A proxy and its Merkle proof in the version of its channel that the ledger shows. */
  record Proven(Proxy proxy, List<Hash> siblings) implements Writable {
    static Proven read(In in) {
      return new Proven(Proxy.read(in), in.list(MerkleTree.MAX_DEPTH, Hash::read));
    }

    @Override
    public void write(Out out) {
      out.put(proxy).list(siblings);
    }
  }

  /**
   * Registers a new key and funds it from the sender's account.
   *
   * @param consent the new key's signature on {@link #consentDigest}
   */
  record Register(Blob key, Profile profile, Signature consent, long funds) implements Item {
    public static Hash consentDigest(Hash network, Blob key, Profile profile) {
      return Domain.REGISTRATION.digest(network, out -> out.put(key).put(profile));
    }

    @Override
    public void write(Out out) {
      out.u8(1).put(key).put(profile).put(consent).count(funds);
    }
  }

  /** Replaces the sender's profile, if the revision is higher than its listing's. */
  record Publish(long revision, Profile profile) implements Item {
    @Override
    public void write(Out out) {
      out.u8(2).count(revision).put(profile);
    }
  }

  /** An item that acts only if exactly {@code sequence} such items of its sender's have acted. */
  sealed interface Sequenced {
    long sequence();
  }

  /** Pays another account. */
  record Transfer(long sequence, int to, long amount, String reference) implements Item, Sequenced {
    static final int WITH_A_REFERENCE = 40;

    public Transfer(long sequence, int to, long amount) {
      this(sequence, to, amount, "");
    }

    private static Transfer readWithReference(In in) {
      var transfer = new Transfer(in.count(), in.id(), in.cents(), in.text(Payment.MAX_TEXT));
      Malformed.unless(!transfer.reference.isEmpty(), "a transfer in the wrong layout");
      return transfer;
    }

    @Override
    public void write(Out out) {
      out.u8(reference.isEmpty() ? 3 : WITH_A_REFERENCE).count(sequence).count(to).count(amount);
      if (!reference.isEmpty()) {
        out.text(reference);
      }
    }
  }

  /** Holds some of the sender's money until an issuer redeems or returns it, or time runs out. */
  record Redeem(long sequence, int issuer, long amount, String reference)
      implements Item, Sequenced {
    static final int TAG = 41;

    @Override
    public void write(Out out) {
      out.u8(TAG).count(sequence).count(issuer).count(amount).text(reference);
    }
  }

  /** Signs an issuer's order as one of its signers. The last signature needed carries it out. */
  record Endorse(long sequence, IssuerOrder order) implements Item, Sequenced {
    static final int TAG = 42;

    @Override
    public void write(Out out) {
      out.u8(TAG).count(sequence).put(order);
    }
  }

  /** Opens a channel whose first side is the sender, once for each peer and nonce. */
  record OpenChannel(int peer, long nonce, long deposit) implements Item {
    @Override
    public void write(Out out) {
      out.u8(4).count(peer).count(nonce).count(deposit);
    }
  }

  /** Raises all that the sender has ever deposited in a channel to {@code total}. */
  record Deposit(int channel, long total) implements Item {
    @Override
    public void write(Out out) {
      out.u8(5).count(channel).count(total);
    }
  }

  /** Pays the withdrawer's account, from a channel with no claim on it. */
  record Withdraw(Cosigned<Withdrawal> withdrawal) implements Item {
    @Override
    public void write(Out out) {
      out.u8(6).put(withdrawal);
    }
  }

  /**
   * Posts the sender's value for a date, if the revision is higher than any posted for it.
   *
   * @param unit empty for a holiday, and in the <i>bare</i> form, which only {@code forward.1}
   *     reads
   * @param holiday whether it says that the date has no value
   */
  record PostFixing(String index, int date, long revision, long value, String unit, boolean holiday)
      implements Item {
    public static final int MAX_UNIT = 16;
    static final int TAG = 20;

    public PostFixing {
      Malformed.unless(!holiday || (value == 0 && unit.isEmpty()), "a holiday has no value");
    }

    public PostFixing(String index, int date, long revision, long value) {
      this(index, date, revision, value, "", false);
    }

    public boolean isBare() {
      return unit.isEmpty() && !holiday;
    }

    /** What the ledger shows once this is in the block at a height. */
    public Status.Fixing postedBy(int publisher, long height) {
      return new Status.Fixing(publisher, index, date, revision, value, height, unit, holiday);
    }

    private PostFixing notBare() {
      Malformed.unless(!isBare(), "a bare fixing has a layout of its own");
      return this;
    }

    @Override
    public void write(Out out) {
      out.u8(isBare() ? 7 : TAG).text(index).count(date).count(revision).count(value);
      if (!isBare()) {
        out.text(unit).flag(holiday);
      }
    }
  }

  /** Starts to close a channel; with no version, at version 0. */
  record ClaimChannel(int channel, @Nullable Cosigned<ChannelVersion> version) implements Item {
    @Override
    public void write(Out out) {
      out.u8(8).count(channel).maybe(version);
    }
  }

  /** Shows a lease version, or none once arm-by has passed. */
  record ClaimLease(LeaseTerms terms, @Nullable SignedLease version) implements Item {
    @Override
    public void write(Out out) {
      out.u8(9).put(terms).maybe(version);
    }
  }

  /**
   * Starts to freeze a contract.
   *
   * @param floor with no version, what it shows: the number that the last thaw gave, or version 0
   */
  record ClaimContract(ContractTerms terms, @Nullable Cosigned<ContractVersion> version, long floor)
      implements Item {
    static final int AT_A_FLOOR = 22;

    public ClaimContract {
      Malformed.unless(version == null || floor == 0, "a claim shows a version or a floor");
    }

    public ClaimContract(ContractTerms terms, @Nullable Cosigned<ContractVersion> version) {
      this(terms, version, 0);
    }

    @Override
    public void write(Out out) {
      if (floor > 0) {
        out.u8(AT_A_FLOOR).put(terms).count(floor);
      } else {
        out.u8(10).put(terms).maybe(version);
      }
    }
  }

  /**
   * Moves a lease's total from a hop's channel into its pot.
   *
   * <p>Releases up to 0.4.0 sent a <i>brief</i> form, which leaves out the sender's signature on
   * the version and needs no proxy. Only the first edition takes it, and stored logs hold it.
   *
   * @param version absent to rely on the version that the ledger already holds
   * @param proxy from a closed channel; it lifts the deadline
   * @param merged in a brief one from a stored log, the signatures that its version leaves out.
   *     They were checked before they were logged, and are now only bytes
   */
  record HandOff(
      LeaseTerms terms,
      int hop,
      @Nullable SignedLease version,
      @Nullable Proven proxy,
      @Nullable Blob merged)
      implements Item {
    static final int TAG = 11;
    static final int BRIEF_TAG = 15;
    static final int MERGED_TAG = 16;

    public HandOff {
      Malformed.unless(
          merged == null
              || (proxy == null
                  && version != null
                  && version.signatures().isEmpty()
                  && version.mandates().isEmpty()
                  && merged.size() == mergedBytes(terms)),
          "merged signatures stand for all but the sender's");
    }

    public HandOff(
        LeaseTerms terms, int hop, @Nullable SignedLease version, @Nullable Proven proxy) {
      this(terms, hop, version, proxy, null);
    }

    /**
     * What it is queued by: the deadline that it shows. One that shows none, or is bound by none,
     * goes by its transaction's expiry.
     */
    public long due(long expiry) {
      return proxy == null
              && version != null
              && version.version() instanceof LeaseVersion.Active active
          ? active.deadline()
          : expiry;
    }

    private static int mergedBytes(LeaseTerms terms) {
      return 32 * terms.parties().size();
    }

    static HandOff readMerged(In in) {
      LeaseTerms terms = LeaseTerms.read(in);
      return new HandOff(
          terms,
          in.id(),
          new SignedLease(LeaseVersion.read(in), List.of()),
          null,
          new Blob(in.raw(mergedBytes(terms))));
    }

    static HandOff readFull(In in) {
      HandOff item =
          new HandOff(
              LeaseTerms.read(in), in.id(), in.maybe(SignedLease::read), in.maybe(Proven::read));
      Malformed.unless(!item.isBrief(), "a brief hand-off has a layout of its own");
      return item;
    }

    static HandOff readBrief(In in) {
      LeaseTerms terms = LeaseTerms.read(in);
      int hop = in.id();
      LeaseVersion version = LeaseVersion.read(in);
      Malformed.unless(!version.mandated(), "a brief hand-off has no room for mandates");
      List<Signature> others = new ArrayList<>();
      while (others.size() < terms.parties().size() - 1) {
        others.add(new Signature(in.raw(Signature.BYTES - 1)));
      }
      return new HandOff(terms, hop, new SignedLease(version, others), null);
    }

    public boolean isBrief() {
      return proxy == null
          && version != null
          && (merged != null
              || (!version.version().mandated()
                  && version.signatures().size() == terms.parties().size() - 1));
    }

    /** What it shows for a position of the path, in a transaction of this sender. */
    public @Nullable Signature signatureAt(int position, int sender) {
      int omitted = isBrief() ? terms.parties().indexOf(sender) : Integer.MAX_VALUE;
      int index = position > omitted ? position - 1 : position;
      return version == null || position == omitted || index >= version.signatures().size()
          ? null
          : version.signatures().get(index);
    }

    @Override
    public void write(Out out) {
      if (version != null && merged != null) {
        out.u8(MERGED_TAG).put(terms).count(hop).put(version.version()).raw(merged.bytes());
      } else if (version != null && isBrief()) {
        out.u8(BRIEF_TAG).put(terms).count(hop).put(version.version());
        version.signatures().forEach(signature -> out.raw(signature.bytes()));
      } else {
        out.u8(TAG).put(terms).count(hop).maybe(version).maybe(proxy);
      }
    }
  }

  /**
   * Moves a lease's total from a hop's channel into an unjudged pot. It shows no version, opens no
   * window and never lapses. Its sender's bond is held until a claim has had the pot judged.
   */
  record FastHandOff(LeaseTerms terms, int hop) implements Item {
    @Override
    public void write(Out out) {
      out.u8(17).put(terms).count(hop);
    }
  }

  /**
   * A fast hand-off without its parties, which the ledger knows from the channels. It is a fifth
   * shorter, and so is a large exit.
   */
  record ShortHandOff(
      Hash contract, List<Integer> channels, int hop, Amounts stakes, long armBy, long nonce)
      implements Item {
    static final int TAG = 19;

    /** The number of channels and the hop share a byte. */
    private static final int HOPS = LeaseTerms.MAX_HUBS + 1;

    public ShortHandOff {
      Malformed.unless(channels.size() >= 2 && channels.size() <= HOPS, "a path has 1 to 6 hubs");
      Malformed.unless(hop >= 0 && hop < channels.size(), "no such hop");
    }

    private static ShortHandOff read(In in) {
      Hash contract = Hash.read(in);
      int shape = in.u8();
      List<Integer> channels = new ArrayList<>();
      while (channels.size() < shape / HOPS) {
        channels.add(in.id());
      }
      return new ShortHandOff(
          contract, channels, shape % HOPS, Amounts.read(in), in.count(), in.count());
    }

    /** The short form if it stands for exactly that hand-off, and otherwise the hand-off itself. */
    public static Item orLong(FastHandOff whole, ChannelEnds known) {
      LeaseTerms terms = whole.terms();
      var shorter =
          new ShortHandOff(
              terms.contract(),
              terms.channels(),
              whole.hop(),
              terms.stakes(),
              terms.armBy(),
              terms.nonce());
      return terms.parties().equals(known.pathThrough(terms.channels())) ? shorter : whole;
    }

    /** The hand-off that it stands for. It is refused unless its channels make a path. */
    public FastHandOff expand(ChannelEnds known) {
      List<Integer> parties = known.pathThrough(channels);
      if (parties == null) {
        throw Refusal.INVALID.because("the channels make no path");
      }
      Refusal.INVALID.unless(LeaseTerms.mayHave(stakes), "stakes out of range");
      return new FastHandOff(
          new LeaseTerms(contract, parties, channels, stakes, armBy, nonce), hop);
    }

    @Override
    public void write(Out out) {
      out.u8(TAG).put(contract).u8(channels.size() * HOPS + hop);
      channels.forEach(out::count);
      out.put(stakes).count(armBy).count(nonce);
    }
  }

  /** Opens the window that judges a fast hand-off's pot. It need show nothing new. */
  record ClaimPot(Hash lease, @Nullable SignedLease version) implements Item {
    @Override
    public void write(Out out) {
      out.u8(18).put(lease).maybe(version);
    }
  }

  /** Pays a closed channel's proxy to both its parties, by its lease's verdict. */
  record PayProxy(int channel, Proven proxy) implements Item {
    @Override
    public void write(Out out) {
      out.u8(12).count(channel).put(proxy);
    }
  }

  /**
   * Starts to take money out of an open channel without the other side's signature.
   *
   * @param sequence how many lone withdrawals the channel has had. Otherwise anyone could repeat
   *     this once its version is revoked, and so burn its sender's bond
   * @param total all that the sender will then have withdrawn
   */
  record WithdrawAlone(
      int channel, long sequence, long total, @Nullable Cosigned<ChannelVersion> version)
      implements Item {
    static final int TAG = 30;

    @Override
    public void write(Out out) {
      out.u8(TAG).count(channel).count(sequence).count(total).maybe(version);
    }
  }

  /**
   * Lets lone withdrawals from an open channel draw on what a proxy pays by its lease's verdict.
   *
   * @param version the number of the version that it is proved in; 0 under edition 3
   */
  record ProveProxy(int channel, Proven proxy, long version) implements Item {
    static final int TAG = 31;
    static final int IN_A_VERSION = 32;

    @Override
    public void write(Out out) {
      out.u8(version > 0 ? IN_A_VERSION : TAG).count(channel).put(proxy);
      if (version > 0) {
        out.count(version);
      }
    }
  }

  /** Pays a pot at the split that both ends signed. */
  record ReleasePot(Cosigned<Release> release) implements Item {
    @Override
    public void write(Out out) {
      out.u8(13).put(release);
    }
  }

  /** Lets a frozen contract go on. */
  record ThawContract(Cosigned<Thaw> thaw) implements Item {
    static final int TAG = 21;

    @Override
    public void write(Out out) {
      out.u8(TAG).put(thaw);
    }
  }

  /** Pays a pot of a frozen contract: by its outcome if it backs it, else at its own stakes. */
  record CollectPot(Hash lease) implements Item {
    @Override
    public void write(Out out) {
      out.u8(14).put(lease);
    }
  }

  /**
   * What an end signs ahead of time, for its keepers to send if it is away. It takes no bond, and
   * an answer undoes it, since keepers that are cut off may send one that its owner has withdrawn.
   */
  sealed interface Notice extends Item {
    Due due();

    /** The ledger takes it from this height on, from any two keepers with these fingerprints. */
    record Due(long height, List<Hash> keepers) implements Writable {
      private static final int MOST_KEEPERS = 12;

      static Due read(In in) {
        return new Due(in.count(), in.list(MOST_KEEPERS, Hash::read));
      }

      @Override
      public void write(Out out) {
        out.count(height).list(keepers);
      }
    }
  }

  /**
   * Freezes a contract, unless someone shows that a step has been decided.
   *
   * @param awaited the lowest number of a version that shows that, or {@link #INQUIRY}
   */
  record ContractNotice(
      ContractTerms terms,
      @Nullable Cosigned<ContractVersion> version,
      long awaited,
      Notice.Due due)
      implements Notice {
    /** Such a notice only has the latest version shown, and never freezes the contract. */
    public static final long INQUIRY = 0;

    static final int TAG = 23;

    @Override
    public void write(Out out) {
      out.u8(TAG).put(terms).maybe(version).count(awaited).put(due);
    }
  }

  /**
   * Hands a lease off from its sender's hop at the end of a window, unless someone shows CLOSED.
   *
   * @param leftBy if not 0, the ledger must show the contract frozen, or settled at this number or
   *     above, or else by an inquiry at a version that does not need the lease
   */
  record LeaseNotice(LeaseTerms terms, long leftBy, Notice.Due due) implements Notice {
    /** No version has this number, so only an inquiry or a freeze lets the notice in. */
    public static final long ON_INQUIRY = 1L << 62;

    static final int TAG = 24;

    @Override
    public void write(Out out) {
      out.u8(TAG).put(terms).count(leftBy).put(due);
    }
  }
}
