package org.keelrow.protocol.party.contract;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.command.MarkTrace;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Heights;
import org.keelrow.protocol.party.core.Versions;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Unshown;

/**
 * A contract's stored form, beside its {@link FixedFields}. In format 1 those are part of it, and
 * later fields may be missing from its end. Only this class knows that; docs/reference/formats.md
 * has the list.
 */
public final class ContractRecord {
  private static final Resize.Need[] NEEDS = Resize.Need.values();

  /** Stands where a draft's number would, which is never 0. */
  private static final int HAS_A_LIMIT = 0;

  private ContractRecord() {}

  /**
   * What its owner sees of a stored contract. Null if it has been deleted since that value was
   * read.
   *
   * @param leases is asked only for a record that has no price
   */
  public static @Nullable ContractView view(
      Store store,
      int account,
      Hash address,
      byte[] value,
      Function<Hash, @Nullable LeaseFacts> leases) {
    ContractState contract = join(store, account, address, value);
    if (contract == null) {
      return null;
    }
    Funding funding = contract.funding;
    // After a freeze, a refund is known before it comes.
    boolean paid = !funding.has(contract.versions.held().lease());
    return new ContractView(
        address,
        contract.terms,
        contract.side,
        contract.reference,
        contract.shownPhase(),
        contract.standing(),
        contract.versions.complete(),
        funding.stakes(),
        funding.leases(),
        contract.asks.all(),
        !contract.versions.pending().isEmpty(),
        contract.dispute().status(),
        paid ? funding.payout() : 0,
        contract.reason(),
        contract.progressedAt(),
        HubPrices.of(contract, leases),
        contract.routing.stays(),
        contract.asks.interestById(contract.side.other()),
        contract.margining.limit(),
        MarginSteps.blocker(contract),
        StepDates.unbooked(contract));
  }

  /** A stored contract's terms, or null if there is none. */
  public static @Nullable ContractTerms terms(Store store, int account, Hash address) {
    FixedFields fixed = FixedFields.load(store, account, address);
    if (fixed != null) {
      return fixed.terms();
    }
    ContractState contract = load(store, account, address);
    return contract == null ? null : contract.terms;
  }

  public static boolean hasALease(Store store, int account, Hash address) {
    byte[] value = store.get(Records.key(account, Records.Kind.CONTRACT, address));
    return value != null
        && join(store, account, address, value) instanceof ContractState contract
        && !contract.funding.leases().isEmpty();
  }

  /** The reference in a record of a contract's terms. */
  public static String referenceIn(byte[] terms) {
    return FixedFields.decode(terms).reference();
  }

  /** Whether a freeze left out this version of a stored contract that has since thawed. */
  public static boolean wasUndone(Store store, int account, Hash address, long version) {
    byte[] value = store.get(Records.key(account, Records.Kind.CONTRACT, address));
    ContractState contract = value == null ? null : join(store, account, address, value);
    return contract != null && contract.thaws.undid(version);
  }

  /** What a stored contract's own record shows of this end's mark with this id. */
  public static MarkTrace traceOf(Store store, int account, Hash address, long id) {
    byte[] value = store.get(Records.key(account, Records.Kind.CONTRACT, address));
    ContractState contract = value == null ? null : join(store, account, address, value);
    if (contract == null) {
      return MarkTrace.NONE;
    }
    StepId step = new StepId(contract.side, id);
    if (contract.recent.get(step) != null
        || contract.inFlight.queue.containsKey(step)
        || contract.overtaken(step) != null) {
      return MarkTrace.FOUND;
    }
    return contract.recent.hasOverflowed() ? MarkTrace.MAYBE_DROPPED : MarkTrace.NONE;
  }

  static @Nullable ContractState load(Store store, int account, Hash address) {
    byte[] value = store.get(Records.key(account, Records.Kind.CONTRACT, address));
    return value == null ? null : decode(store, account, address, value);
  }

  /** For the party itself, whose records nobody else deletes. */
  static ContractState decode(Store store, int account, Hash address, byte[] value) {
    ContractState contract = join(store, account, address, value);
    if (contract == null) {
      throw new Malformed("contract " + address + " is stored without its terms");
    }
    return contract;
  }

  static @Nullable ContractState join(Store store, int account, Hash address, byte[] value) {
    In in = new In(value);
    Unshown unshown = Unshown.read(in, address);
    Cosigned<ContractVersion> complete = Records.completeVersion(in, address);
    boolean brief = value[0] != Records.FORMAT;
    FixedFields fixed = brief ? FixedFields.load(store, account, address) : FixedFields.read(in);
    if (fixed == null) {
      return null;
    }
    Hash knownLease = leaseOf(complete);
    Versions<ContractVersion, Step> versions =
        Versions.read(
            in,
            fixed.terms().first() == account ? Side.FIRST : Side.SECOND,
            complete,
            brief
                ? i -> ContractVersion.readBriefly(i, address, knownLease)
                : ContractVersion::read,
            Step::read);
    ContractVersion held = versions.held();
    Amounts stakes = Amounts.read(in);
    List<Hash> leases = in.list(Integer.MAX_VALUE, i -> i.flag() ? Hash.read(i) : held.lease());
    List<Ask> asks = in.list(Integer.MAX_VALUE, Ask::read);
    List<RecentSteps.Done> recent = RecentSteps.readSteps(in);
    Hash candidate = in.maybe(Hash::read);
    List<Integer> declinedBy = in.list(Integer.MAX_VALUE, In::id);
    int attempts = in.id();
    long leasesMade = in.count();
    boolean stays = in.flag();
    boolean claimedHere = in.flag();
    Status.Contract status = in.maybe(i -> Status.read(i, Status.Contract.class));
    Phase phase = readPhase(in, held);
    long since = in.count();
    long firstVisit = in.count();
    long payout = in.cents();
    String reason = in.text(Event.MAX_TEXT);

    boolean overflowed = !in.isDone() && in.flag();
    List<Proposal<ContractVersion, Step>> overtaken =
        in.isDone() ? List.of() : in.list(Integer.MAX_VALUE, ContractRecord::readOvertaken);
    boolean priced = !in.isDone();
    OptionalLong signedAt = priced ? Heights.read(in) : OptionalLong.empty();
    HubPrice price = priced ? in.maybe(HubPrice::read) : null;
    int partsPassed = priced ? Waits.readPartsPassed(in) : 0;
    // An older record does not say, so whatever was asked on an earlier version is stale.
    long changedIn = in.isDone() ? held.number() : in.count();
    long trustStake = in.isDone() ? 0 : in.cents();
    OptionalLong pricedAt = in.isDone() ? OptionalLong.empty() : Heights.read(in);
    OptionalLong settlingSince = in.isDone() ? OptionalLong.empty() : Heights.read(in);
    Map<StepId, Long> prices = in.isDone() ? Map.of() : readPrices(in, asks);
    // An older record may stand on a lease that an earlier release failed to shrink.
    boolean mayBeTooLarge =
        versions.side == Side.FIRST && changedIn > 0 && phase.endedAt().isEmpty();
    Resize resize =
        in.isDone()
            ? new Resize(mayBeTooLarge ? Resize.Need.WHILE_ON_HUBS : Resize.Need.NONE, 0, 0)
            : new Resize(in.choice(NEEDS), in.id(), in.count());
    recent = in.isDone() ? recent : RecentSteps.readMarks(in, recent);
    long agedSince = in.isDone() ? 0 : in.count();
    long openUntilMs = in.isDone() ? 0 : in.count();
    List<UntoldSteps.Untold> untold =
        in.isDone() ? List.of() : in.list(Integer.MAX_VALUE, UntoldSteps.Untold::read);
    Map<StepId, Consent> consents = in.isDone() ? Map.of() : Asks.readConsents(in, asks);
    Thaws thaws = in.isDone() ? Thaws.none() : Thaws.read(in);
    Margining margining = in.skips(HAS_A_LIMIT) ? Margining.read(in) : Margining.none();
    if (!in.isDone()) {
      versions.restoreDraft(
          ContractVersion.readBriefly(in, address, knownLease), Signature.read(in));
    }

    // One that comes back from the archive brings its terms, since a start must find those live.
    boolean packed =
        phase.endedAt().isPresent()
            && store.archive().get(Records.key(account, Records.Kind.CONTRACT, address)) != null;
    ContractState contract =
        new ContractState(
            address,
            fixed,
            brief && !packed,
            versions,
            new Asks(asks, prices, consents, openUntilMs),
            new RecentSteps(recent, overflowed, agedSince),
            new Funding(stakes, leases, leasesMade, payout, trustStake),
            new Routing(stays, candidate, declinedBy, attempts, price, pricedAt),
            resize,
            new Waits(since, signedAt, settlingSince, partsPassed),
            new UntoldSteps(untold),
            thaws,
            margining,
            phase,
            Dispute.of(status, claimedHere),
            overtaken,
            changedIn,
            reason);
    contract.restore(unshown);
    contract.restoreFirstVisit(firstVisit);
    for (Proposal<ContractVersion, Step> signed : versions.pending()) {
      for (Step step : signed.changes()) {
        contract.inFlight.noteFirstTry(step.id(), 0);
        contract.inFlight.queue.put(StepId.of(step), step);
      }
    }

    contract.inFlight.counted = contract.shownPhase();
    return contract;
  }

  static byte[] encode(ContractState contract) {
    Funding funding = contract.funding;
    Routing routing = contract.routing;
    Waits waits = contract.waits;
    Out out = Records.beginContract(contract.versions.complete());
    Hash knownLease = leaseOf(contract.versions.complete());
    contract.versions.write(out, (version, to) -> version.writeBriefly(to, knownLease));
    out.put(funding.stakes()).count(funding.leases().size());
    for (Hash lease : funding.leases()) {
      out.maybe(lease.equals(contract.versions.held().lease()) ? null : lease);
    }
    out.list(contract.asks.all());
    contract.recent.writeSteps(out);
    out.maybe(routing.candidate()).counts(routing.declinedBy()).count(routing.attempts());
    out.count(funding.leasesMade()).flag(routing.stays());
    out.flag(contract.dispute().claimedHere()).maybe(contract.dispute().status());
    writePhase(out, contract.phase());
    out.count(waits.since()).count(contract.firstVisit()).count(funding.payout());
    out.text(contract.reason()).flag(contract.recent.hasOverflowed());
    out.list(contract.overtaken());
    out.count(Heights.stored(waits.signedAt())).maybe(routing.price());
    out.count(waits.storedPartsPassed()).count(contract.changedIn()).count(funding.trustStake());
    out.count(Heights.stored(routing.pricedAt())).count(Heights.stored(waits.settlingSince()));
    for (Ask ask : contract.asks.all()) {
      Long price = contract.asks.priceOf(StepId.of(ask.step()));
      out.count(price == null ? 0 : price + 1);
    }
    Resize resize = contract.resize;
    out.choice(resize.need()).count(resize.failures()).count(resize.notBefore());
    contract.recent.writeMarks(out);
    out.count(contract.recent.agedSince()).count(contract.asks.openUntilMs());
    Proposal<ContractVersion, Step> draft = contract.versions.draft();
    boolean hasALimit = contract.margining.limit() > 0;
    boolean hasThaws = !contract.thaws.isEmpty() || hasALimit || draft != null;
    boolean hasMore = contract.asks.hasConsents() || hasThaws;
    if (!contract.untold.all().isEmpty() || hasMore) {
      out.list(contract.untold.all());
    }
    if (hasMore) {
      contract.asks.writeConsents(out);
    }
    if (hasThaws) {
      out.put(contract.thaws);
    }
    if (hasALimit) {
      out.u8(HAS_A_LIMIT).put(contract.margining);
    }
    if (draft != null) {
      draft.version().writeBriefly(out, knownLease);
      out.put(draft.signature());
    }
    return out.toBytes();
  }

  /** A number for each ask: 0, or one more than the price that it names. */
  private static Map<StepId, Long> readPrices(In in, List<Ask> asks) {
    Map<StepId, Long> prices = new HashMap<>();
    for (Ask ask : asks) {
      long stored = in.count();
      if (stored > 0) {
        prices.put(StepId.of(ask.step()), stored - 1);
      }
    }
    return prices;
  }

  private static Hash leaseOf(@Nullable Cosigned<ContractVersion> complete) {
    return complete == null ? Hash.ZERO : complete.body().lease();
  }

  private static Phase readPhase(In in, ContractVersion held) {
    Refusal failure = in.maybe(Refusal::read);
    OptionalLong endedAt = Heights.read(in);
    if (failure != null) {
      return new Phase.Failed(failure, endedAt);
    }
    return endedAt.isPresent() ? new Phase.Ended(endedAt.getAsLong()) : Phase.of(held);
  }

  private static void writePhase(Out out, Phase phase) {
    out.flag(phase instanceof Phase.Failed);
    if (phase instanceof Phase.Failed failed) {
      out.choice(failed.code());
    }
    out.count(Heights.stored(phase.endedAt()));
  }

  private static Proposal<ContractVersion, Step> readOvertaken(In in) {
    return Proposal.read(in, ContractVersion::read, Step::read);
  }
}
