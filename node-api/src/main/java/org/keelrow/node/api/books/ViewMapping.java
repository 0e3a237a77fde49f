package org.keelrow.node.api.books;

import static org.keelrow.node.api.common.TermsMapping.end;
import static org.keelrow.node.api.common.TermsMapping.hex;
import static org.keelrow.node.api.common.TermsMapping.split;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Dispute;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.node.Host;
import org.keelrow.node.api.blotter.SaleNotices;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.PolicyMapping;
import org.keelrow.node.api.common.PortfolioMapping;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.StripTerms;

/** Shows a party's objects in the schema's terms. */
public record ViewMapping(Host host, Names names) {
  Channel show(ChannelView view, boolean withDocuments) {
    Status.Channel status = view.status();
    Channel.Builder shown =
        Channel.newBuilder()
            .setId(status.id())
            .setPeer(names.ref(view.peer()))
            .setEnd(end(view.side()))
            .setStage(stageOf(status))
            .setVersion(view.version().number())
            .setFree(view.free())
            .setHalfSigned(view.halfSigned())
            .setPeerFree(view.peerFree())
            .setNet(view.version().net())
            .setLocked(split(view.version().locked()))
            .setDeposited(split(status.deposited()))
            .setWithdrawn(split(status.withdrawn()))
            .setHolds(status.holds())
            .setProxies(view.proxies())
            .setPendingVersions(view.pendingVersions())
            .setReason(view.reason());
    dispute(status).ifPresent(shown::setDispute);
    if (withDocuments) {
      shown.getDocumentsBuilder().setSigned(encode(view.signed()));
    }
    return shown.build();
  }

  Lease show(LeaseView view, Release release, long height, boolean withDocuments) {
    LeaseTerms terms = view.terms();
    Lease.Builder shown =
        Lease.newBuilder()
            .setId(hex(view.address()))
            .setContract(hex(terms.contract()))
            .addAllPath(terms.parties().stream().map(names::ref).toList())
            .addAllChannels(terms.channels())
            .setPosition(view.position())
            .setStakes(split(terms.stakes()))
            .setStage(Lease.Stage.valueOf(view.stage().name()))
            .setArmBy(terms.armBy())
            .setLocked(view.locked())
            .setWaitingFor(release.waitingFor())
            .setBackBy(release.backBy())
            .setReason(view.reason())
            .setHalfSigned(view.halfSigned() != null);
    addTerm(view, height, shown);
    addOutcome(view, shown);
    if (view.left() != null) {
      shown
          .getLeftBuilder()
          .setFunded(view.left().funded())
          .setPaid(view.left().paid())
          .setStub(view.left().isStub());
    }
    if (view.right() != null) {
      shown
          .getRightBuilder()
          .setFunded(view.right().funded())
          .setPaid(view.right().paid())
          .setStub(view.right().isStub());
    }
    if (withDocuments) {
      shown
          .getDocumentsBuilder()
          .setTerms(encode(terms))
          .setSigned(encode(view.term()))
          .setClosed(encode(view.closed()))
          .setHalfSigned(encode(view.halfSigned()))
          .setLeftProxy(encode(view.left()))
          .setRightProxy(encode(view.right()));
    }
    return shown.build();
  }

  Contract show(ContractView view, boolean withDocuments) {
    ContractTerms terms = view.terms();
    ContractVersion version = view.version();
    ContractRules rules = TermsMapping.rulesIfKnown(terms);
    int blockMs = host.network().params().blockMs();
    Fixings fixings = host.directory().datedFixings(blockMs);
    Contract.Builder shown =
        Contract.newBuilder()
            .setId(hex(view.address()))
            .setFirst(names.ref(terms.first()))
            .setSecond(names.ref(terms.second()))
            .setEnd(end(view.side()))
            .setReference(view.reference())
            .setPhase(Contract.Phase.valueOf(view.phase().name()))
            .setTerms(TermsMapping.show(terms, names))
            .setState(TermsMapping.show(terms.rules(), version).setLease(hex(version.lease())))
            .setStakes(
                split(
                    view.isOpened() || rules == null
                        ? view.stakes()
                        : rules.stakes(terms.params(), TermsMapping.stateOf(view))))
            .addAllLeases(view.leases().stream().map(Hash::toString).toList())
            .addAllAsks(
                view.asks().stream()
                    .map(ask -> new AskMapping(names, fixings, blockMs).show(ask, view))
                    .toList())
            .setPending(view.pending())
            .setStay(view.stays())
            .setPayout(view.payout())
            .setPayoutInDoubt(view.isPayoutInDoubt())
            .setReason(rules == null ? TermsMapping.NO_RULES : view.reason());
    if (rules != null) {
      shown.setMaturity(rules.maturity(terms.params()));
    }
    if (rules != null || version.settled() || view.phase() == ContractView.Phase.ENDED) {
      shown.setValue(valueOf(view, rules));
    }
    if (view.price() instanceof HubPrice(long accepted, long asked)) {
      shown.setAcceptedRatePpm(accepted);
      if (view.needsRateConsent()) {
        shown.setAskedRatePpm(asked);
      }
    }
    StripTerms forward = TermsMapping.forwardOf(terms);
    long cut = 0;
    if (forward != null) {
      ForwardReport report = new ForwardReport(forward, fixings);
      report.addTo(shown, view);
      cut = shown.hasAtCurve() ? report.cutAtCurve(view) : shown.getCutByCap();
    }
    if (PortfolioMapping.termsOf(terms) instanceof PortfolioTerms portfolio) {
      new PortfolioReport(view, portfolio, fixings).addTo(shown, blockMs);
    }
    if (rules != null && !version.settled() && view.leases().contains(version.lease())) {
      long needed = rules.stakes(terms.params(), version.state()).of(view.side());
      shown.setStillLocked(Math.max(0, view.stakes().of(view.side()) - needed));
    }
    shown.addAllRemarks(StepResults.remarks(shown.getStillLocked(), cut));
    dispute(view.status()).ifPresent(shown::setDispute);
    if (withDocuments) {
      shown.getDocumentsBuilder().setTerms(encode(terms)).setSigned(encode(view.signed()));
    }
    return shown.build();
  }

  /** A contract that has ended gained what it paid, whatever its last mark or settlement said. */
  public static long valueOf(ContractView view, @Nullable ContractRules rules) {
    ContractVersion version = view.version();
    if (view.phase() == ContractView.Phase.ENDED) {
      return view.payout() - view.stakes().of(view.side());
    }
    long gain =
        version.settled() || rules == null
            ? version.gain()
            : rules.value(view.terms().params(), TermsMapping.stateOf(view));
    return view.side().pick(gain, -gain);
  }

  /** A party takes no new lease once only its reserve is left, so this comes a quarter earlier. */
  public static boolean isLowOnFees(Summary summary) {
    long open = (long) summary.leases() + summary.installingLeases();
    long reserve = summary.feeReserve();
    return open > 0 && summary.balance().free() < reserve + Math.max(reserve / 4, reserve / open);
  }

  public PartySummary show(int account, Summary summary) {
    PartySummary.Builder shown =
        PartySummary.newBuilder()
            .setParty(names.ref(account))
            .setHeight(summary.height())
            .setFree(summary.free())
            .setInstalling(summary.installing())
            .setHalfSigned(summary.halfSigned())
            .setLent(summary.lent())
            .setRecovering(summary.recovering())
            .setReserved(summary.reserved())
            .setFeeReserve(summary.feeReserve())
            .setLowOnFees(isLowOnFees(summary))
            .setChannels(summary.channels())
            .setLeases(summary.leases())
            .setInstallingLeases(summary.installingLeases())
            .setRecoveringLeases(summary.recoveringLeases())
            .setAtRisk(summary.atRisk())
            .setLiveContracts(summary.liveContracts())
            .setInvitations(summary.invitations())
            .setRenewals(summary.renewals())
            .setTrustUsed(summary.trustUsed())
            .setClosing(summary.closing())
            .setOwed(summary.owed())
            .setInPots(summary.inPots())
            .setUnjudgedPots(summary.unjudgedPots())
            .setPotBonds(summary.potBonds())
            .setInDoubt(summary.inDoubt())
            .setLastEvent(summary.lastEvent())
            .setPolicy(PolicyMapping.show(summary.policy(), names));
    shown
        .getLedgerBuilder()
        .setFree(summary.balance().free())
        .setBonded(summary.balance().bonded())
        .setFeesPaid(summary.balance().feesPaid())
        .setRedeeming(summary.balance().banked().redeeming())
        .setIssued(summary.balance().banked().issued())
        .setRedeemed(summary.balance().banked().redeemed())
        .setBondsLost(summary.balance().bondsLost());
    Profile.Offer offer = host.directory().offer(account);
    if (offer != null) {
      shown.setOffer(PolicyMapping.show(offer));
    } else if (summary.withdrawnOffer() != null) {
      shown.setWithdrawnOffer(PolicyMapping.show(summary.withdrawnOffer()));
    }
    return shown.build();
  }

  /** The status's open window, if it has one. */
  Optional<Dispute> dispute(@Nullable Status status) {
    return switch (status) {
      case Status.Channel channel ->
          dispute(
              channel.isUsable() ? Dispute.Kind.LONE_WITHDRAWAL : Dispute.Kind.CHANNEL,
              channel.id(),
              channel.answerWindow());
      case Status.Lease lease ->
          dispute(
              lease.pot() == null ? Dispute.Kind.LEASE : Dispute.Kind.HAND_OFF,
              lease.address(),
              lease.window());
      case Status.Contract contract ->
          dispute(Dispute.Kind.CONTRACT, contract.address(), contract.window());
      case null, default -> Optional.empty();
    };
  }

  static Channel.Stage stageOf(Status.Channel status) {
    if (status.closed()) {
      return Channel.Stage.CLOSED;
    }
    return status.isUsable() ? Channel.Stage.OPEN : Channel.Stage.CLOSING;
  }

  /** A hand-off pays by the term that stood, though the party may hold one that came too late. */
  static LeaseVersion.@Nullable Active termOf(LeaseView view) {
    if (view.status() != null
        && view.status().verdict() instanceof Verdict.HandedOff
        && view.status().shown() instanceof LeaseVersion.Active stood) {
      return stood;
    }
    return view.term() != null && view.term().version() instanceof LeaseVersion.Active term
        ? term
        : null;
  }

  static boolean needsDecision(Ask ask, ContractView view) {
    return ask.stage() == Ask.Stage.WAITING
        && ask.step().by() != view.side()
        && !SaleNotices.isNotice(view);
  }

  private Optional<Dispute> dispute(Dispute.Kind kind, Object id, Status.@Nullable Window window) {
    return Optional.ofNullable(window)
        .map(
            open ->
                Dispute.newBuilder()
                    .setKind(kind)
                    .setId(id.toString())
                    .setSender(names.ref(open.sender()))
                    .setOpened(open.opened())
                    .setEnd(open.end())
                    .build());
  }

  private void addTerm(LeaseView view, long height, Lease.Builder shown) {
    LeaseVersion.Active term = termOf(view);
    if (term != null) {
      shown.setTerm(term.number()).setFrom(term.from()).setDeadline(term.deadline());
      term.loans().forEach(loan -> shown.addRatesPpm(loan.ratePpm()).addAccrued(loan.accrued()));
      if (view.term() != null) {
        shown.setMandatedUntil(
            view.term().mandates().stream().mapToLong(Mandate::last).min().orElse(0));
      }
      long latest = paysBeyond(view, term) ? Long.MAX_VALUE : term.deadline();
      shown.setInterestThrough(Math.clamp(endOfInterest(view, height), term.from(), latest));
    }
    if (view.verdict() != null) {
      shown.addAllInterest(view.verdict().interest());
    } else if (term != null) {
      long end = view.status() instanceof Status.Lease status ? status.earnsUntil(height) : height;
      int blockMs = host.network().params().blockMs();
      shown.addAllInterest(term.earnedBy(end, view.terms().total(), blockMs));
    }
  }

  /** Whether its close pays more than the whole term could, as under an unfinished renewal. */
  private boolean paysBeyond(LeaseView view, LeaseVersion.Active term) {
    List<Long> whole =
        term.earnedBy(term.deadline(), view.terms().total(), host.network().params().blockMs());
    return view.verdict() instanceof Verdict.Closed closed
        && IntStream.range(0, whole.size())
            .anyMatch(hub -> closed.interest().get(hub) > whole.get(hub));
  }

  private static long endOfInterest(LeaseView view, long height) {
    long end = endOf(view, height);
    return view.status() instanceof Status.Lease status ? status.earnsUntil(end) : end;
  }

  private static long endOf(LeaseView view, long height) {
    Status.Lease status = view.status();
    if (view.verdict() instanceof Verdict.HandedOff && status != null && status.pot() != null) {
      return status.pot().height();
    }
    LeaseVersion last =
        view.closed() != null ? view.closed().version() : status == null ? null : status.shown();
    return last instanceof LeaseVersion.Closed closed ? closed.asOf() : height;
  }

  private void addOutcome(LeaseView view, Lease.Builder shown) {
    switch (view.verdict()) {
      case Verdict.Voided _ -> shown.setVerdict(Lease.Verdict.VOID);
      case Verdict.Closed closed ->
          shown.setVerdict(Lease.Verdict.CLOSED).setLeftShare(closed.leftShare());
      case Verdict.HandedOff _ -> shown.setVerdict(Lease.Verdict.HANDED_OFF);
      case null -> {}
    }
    Status.Lease status = view.status();
    dispute(status).ifPresent(shown::setDispute);
    if (status != null && status.pot() != null) {
      shown
          .getPotBuilder()
          .setHop(status.pot().hop())
          .setHeight(status.pot().height())
          .setUnjudged(status.unjudged() != null);
      if (status.potPaid() != null) {
        shown.getPotBuilder().setPaid(split(status.potPaid()));
      }
    }
  }

  private static ByteString encode(@Nullable Writable document) {
    return document == null ? ByteString.EMPTY : ByteString.copyFrom(document.encode());
  }
}
