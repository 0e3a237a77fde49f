package org.keelrow.protocol.party.lease;

import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.party.core.Heights;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Unshown;

/**
 * A lease's stored form. Later releases added fields at the end, and only this class knows what a
 * record without them means; docs/reference/formats.md has the list.
 */
final class LeaseRecord {
  private static final int ABANDONED = 1;
  private static final int HAS_MANDATES = 2;

  /** Release 0.7.0 counted an end's wait here, in two numbers. The party's uptime has it now. */
  private static final int HAS_WAITED = 4;

  private static final int WANTS_RESERVE = 16;
  private static final int HAS_OUTRUN = 8;

  private LeaseRecord() {}

  static @Nullable LeaseState load(Store store, int account, Hash address, Params params) {
    byte[] value = store.get(Records.key(account, Records.Kind.LEASE, address));
    return value == null ? null : decode(account, address, value, params);
  }

  static LeaseState decode(int account, Hash address, byte[] value, Params params) {
    In in = new In(value);
    Unshown unshown = Unshown.read(in, null);
    Answer.OnLease answer = Records.answer(in, Answer.OnLease.class);
    LeaseTerms terms = LeaseTerms.read(in);
    int position = terms.parties().indexOf(account);
    Malformed.unless(position >= 0, "another party's lease");
    SignedLease term = in.maybe(SignedLease::read);
    Malformed.unless(term == null || term.version() instanceof LeaseVersion.Active, "not a term");
    List<Signature> removals = answer == null ? in.list(2, Signature::read) : answer.removals();
    LeaseVersion draft = in.maybe(LeaseVersion::read);
    SignedLease offered = in.maybe(SignedLease::read);
    SignedLease signedTerm = in.maybe(SignedLease::read);
    Agreement agreement = agreementOf(answer, term, in.maybe(SignedLease::read));
    long signedRank = in.count();
    long greatestDeadline = in.count();
    long bits = in.upTo(ABANDONED | HAS_MANDATES | HAS_WAITED | HAS_OUTRUN | WANTS_RESERVE);
    boolean abandoned = (bits & ABANDONED) != 0;
    Mandates mandates =
        (bits & HAS_MANDATES) == 0
            ? Mandates.none()
            : new Mandates(
                in.count(),
                in.count(),
                in.maybe(Mandate.Signed::read),
                (bits & WANTS_RESERVE) == 0 ? 0 : in.count());
    if ((bits & HAS_WAITED) != 0) {
      in.count();
      in.count();
    }
    long outrunFrom = (bits & HAS_OUTRUN) == 0 ? 0 : in.count();
    boolean sawPot = in.flag();
    Role role = Role.at(position, terms, in.flag(), in.flag(), in.flag());
    int decliner = in.id();
    Refusal declinedFor = Refusal.read(in);
    OptionalLong renewAt = Heights.read(in);
    Exit exit = Exit.of(Heights.read(in), Heights.read(in));
    OptionalLong closingSince = Heights.read(in);
    OptionalLong handOffUntil = Heights.read(in);
    long since = in.count();
    long firstVisit = in.count();
    Status.Lease status = in.maybe(i -> Status.read(i, Status.Lease.class));
    String reason = in.text(Event.MAX_TEXT);
    Placed left = in.flag() ? readPlaced(in, address) : null;
    Placed right = in.flag() ? readPlaced(in, address) : null;

    List<Long> requests = in.isDone() ? List.of() : in.list(Ending.MOST_REQUESTS, In::i64);
    List<LeaseVersion.Active> unfinished =
        in.isDone()
            ? lastRenewal(role, draft, signedTerm)
            : in.list(Round.MOST_UNFINISHED, LeaseRecord::readTerm);
    if (!in.isDone()) {
      left = dated(left, in);
      right = dated(right, in);
    }
    String reference = in.isDone() ? null : in.text(Command.Open.MAX_REFERENCE);
    List<Long> offers = in.isDone() ? List.of() : in.list(Integer.MAX_VALUE, In::count);

    long leftOffer = in.isDone() ? 0 : in.count();
    OptionalInt declinedBy = decliner == 0 ? OptionalInt.empty() : OptionalInt.of(decliner - 1);
    LeaseState lease =
        new LeaseState(
            address,
            terms,
            position,
            role,
            abandoned ? new Agreement.Abandoned(agreement) : agreement,
            new Round(
                draft,
                offered,
                signedTerm,
                unfinished,
                signedRank,
                greatestDeadline,
                declinedBy,
                declinedFor,
                renewAt,
                outrunFrom),
            new Ending(exit, closingSince, handOffUntil, sawPot, requests),
            new Proxies(position, left, right, removals, offers, leftOffer),
            mandates,
            status,
            since,
            reason,
            reference);
    lease.restore(unshown);
    lease.restoreFirstVisit(firstVisit);
    lease.inFlight.counted = Exposure.of(lease, params);
    return lease;
  }

  static byte[] encode(LeaseState lease) {
    Agreement agreement = lease.agreement();
    Round round = lease.round;
    Ending ending = lease.ending;
    Answer answer = lease.answer();
    Out out = Records.begin(answer).put(lease.terms);
    out.maybe(answer == null || lease.isClosed() ? agreement.term() : null);
    if (answer == null) {
      out.list(lease.proxies.removals());
    }
    out.maybe(round.draft()).maybe(round.offered()).maybe(round.signedTerm());
    out.maybe(agreement.signedClose()).count(round.signedRank()).count(round.greatestDeadline());
    Mandates mandates = lease.mandates;
    out.count(
        (lease.isAbandoned() ? ABANDONED : 0)
            | (mandates.isEmpty() ? 0 : HAS_MANDATES)
            | (mandates.reserveWanted() == 0 ? 0 : WANTS_RESERVE)
            | (round.outrunFrom() == 0 ? 0 : HAS_OUTRUN));
    if (!mandates.isEmpty()) {
      out.count(mandates.signedUntil()).count(mandates.plannedUntil()).maybe(mandates.next());
      if (mandates.reserveWanted() > 0) {
        out.count(mandates.reserveWanted());
      }
    }
    if (round.outrunFrom() > 0) {
      out.count(round.outrunFrom());
    }
    out.flag(ending.hasSeenAPot());
    out.flag(lease.isReleased()).flag(lease.isCollected()).flag(lease.isLeaving());
    out.count(round.declinedBy().orElse(-1) + 1L).choice(round.declinedFor());
    out.count(Heights.stored(round.renewAt()));
    out.count(Heights.stored(ending.exit().failedAt()))
        .count(Heights.stored(ending.exit().dueAt()));
    out.count(Heights.stored(ending.closingSince())).count(Heights.stored(ending.handOffUntil()));
    out.count(lease.since()).count(lease.firstVisit()).maybe(lease.status()).text(lease.reason());
    Placed left = lease.proxies.on(lease.position - 1);
    Placed right = lease.proxies.on(lease.position);
    writePlaced(out, left);
    writePlaced(out, right);

    String reference = lease.reference();
    boolean dated = isDated(left) || isDated(right) || reference != null;
    if (dated || !ending.requests().isEmpty() || !round.unfinished().isEmpty()) {
      out.count(ending.requests().size());
      ending.requests().forEach(out::i64);
    }
    if (dated || !round.unfinished().isEmpty()) {
      out.list(round.unfinished());
    }
    if (dated && left != null) {
      out.count(left.addedIn());
    }
    if (dated && right != null) {
      out.count(right.addedIn());
    }
    if (reference != null) {
      out.text(reference);
      List<Long> offers = lease.proxies.offers();
      long leftOffer = lease.proxies.leftOffer();
      if (!offers.isEmpty() || leftOffer > 0) {
        out.count(offers.size());
        offers.forEach(out::count);
      }
      if (leftOffer > 0) {
        out.count(leftOffer);
      }
    }
    return out.toBytes();
  }

  /** The best complete version starts the record, as the answer that keepers show. */
  private static Agreement agreementOf(
      Answer.@Nullable OnLease answer,
      @Nullable SignedLease unsigned,
      @Nullable SignedLease signedClose) {
    if (answer != null && answer.version().version() instanceof LeaseVersion.Closed) {
      return new Agreement.Closed(unsigned, answer.version());
    }
    SignedLease term = answer == null ? unsigned : answer.version();
    if (signedClose != null) {
      return new Agreement.Closing(term, signedClose);
    }
    return term == null ? Agreement.Arming.NOW : new Agreement.Armed(term);
  }

  /** Records from before the list of unfinished renewals was kept have only the last. */
  private static List<LeaseVersion.Active> lastRenewal(
      Role role, @Nullable LeaseVersion draft, @Nullable SignedLease signedTerm) {
    LeaseVersion last =
        switch (role) {
          case Role.First _ -> draft;
          case Role.Hub _ -> signedTerm == null ? null : signedTerm.version();
          case Role.Last _ -> null;
        };
    return last instanceof LeaseVersion.Active renewal && renewal.number() > 1
        ? List.of(renewal)
        : List.of();
  }

  private static LeaseVersion.Active readTerm(In in) {
    if (LeaseVersion.read(in) instanceof LeaseVersion.Active term) {
      return term;
    }
    throw new Malformed("not a term");
  }

  private static Placed readPlaced(In in, Hash lease) {
    return new Placed(in.id(), Proxy.readWithoutLease(in, lease), in.flag(), Placed.UNKNOWN);
  }

  private static @Nullable Placed dated(@Nullable Placed placed, In in) {
    return placed == null
        ? null
        : new Placed(placed.slot(), placed.proxy(), placed.paid(), in.count());
  }

  private static boolean isDated(@Nullable Placed placed) {
    return placed != null && placed.addedIn() != Placed.UNKNOWN;
  }

  private static void writePlaced(Out out, @Nullable Placed placed) {
    out.flag(placed != null);
    if (placed != null) {
      placed.proxy().writeWithoutLease(out.count(placed.slot()));
      out.flag(placed.paid());
    }
  }
}
