package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Refusal;

/** Judges answers, keeps the best for each dispute, and shows it when a block has room. */
final class Answers {
  private final State state;

  Answers(State state) {
    this.state = state;
  }

  /** The open dispute that an answer is for. Any thread may ask. */
  Dispute disputeOf(Answer answer) {
    Status status = statusOf(answer);
    Dispute dispute =
        state.disputes.find(
            switch (status) {
              case Status.Channel channel -> Dispute.keyOf(channel.id());
              case Status.Contract contract -> contract.address();
              case Status.Lease lease -> lease.address();
              default -> throw new IllegalStateException("not disputable: " + status);
            });
    if (dispute == null) {
      throw Refusal.WRONG_STATE.because("no window is open");
    }
    return dispute;
  }

  /** Refuses an answer that would change nothing, even if its signatures are good. */
  void requireUseful(Dispute dispute, Checked.Defence defence) {
    Refusal.ALREADY_DONE.unless(
        Given.of(defence.answer()).addsTo(given(dispute, defence.answer()))
            || costsBond(dispute, defence),
        "the ledger has as high a version");
  }

  /** Proof of revocation is noted at once, so it counts whichever answer gets into the block. */
  void offer(Checked.Defence defence) {
    Answer answer = defence.answer();
    Dispute dispute = disputeOf(answer);
    requireUseful(dispute, defence);
    if (costsBond(dispute, defence)) {
      dispute = dispute.forfeited();
    }
    if (answer instanceof Answer.OnLease on) {
      state.leases.noteIfNewest(on);
    }
    if (improves(dispute, answer)) {
      dispute = dispute.withAnswer(lineFor(dispute, answer), answer);
    }
    state.disputes.update(dispute);
  }

  /** The dispute whose answer is next in a line. Answers that an item has overtaken are dropped. */
  @Nullable Dispute next(Dispute.Line line) {
    Dispute dispute = state.disputes.next(line);
    while (dispute != null && !beatsShown(requireNonNull(dispute.best()))) {
      state.disputes.update(dispute.withAnswer(line, null));
      dispute = state.disputes.next(line);
    }
    return dispute;
  }

  void show(Dispute dispute) {
    state.disputes.update(dispute.withAnswer(Dispute.Line.FURTHER, null));
    switch (requireNonNull(dispute.best())) {
      case Answer.OnChannel on -> state.channels.show(on.version());
      case Answer.OnContract on -> state.contracts.show(on.version());
      case Answer.OnLease on -> state.leases.show(state.leases.get(on.lease()), on.version());
    }
  }

  private static Dispute.Line lineFor(Dispute dispute, Answer answer) {
    return answer.rank() == LeaseVersion.CLOSED_RANK ? Dispute.Line.FIRST : dispute.line();
  }

  /** What the ledger has of an answer's object, with the answer that waits for a block. */
  private Given given(Dispute dispute, Answer answer) {
    Given held =
        answer instanceof Answer.OnLease on
            ? state.leases.given(on.lease())
            : Given.shownBy(statusOf(answer));
    return dispute.best() == null ? held : held.and(new Given(dispute.best().rank(), 0));
  }

  private boolean improves(Dispute dispute, Answer answer) {
    return beatsShown(answer) && (dispute.best() == null || answer.rank() > dispute.best().rank());
  }

  private boolean beatsShown(Answer answer) {
    return answer.beats(statusOf(answer));
  }

  private boolean costsBond(Dispute dispute, Checked.Defence defence) {
    int sender = dispute.accused();
    Side side =
        statusOf(defence.answer()).accounts().getFirst() == sender ? Side.FIRST : Side.SECOND;
    return !dispute.forfeit()
        && dispute.kind() != Dispute.Kind.CONTRACT_NOTICE
        && switch (defence.answer()) {
          case Answer.OnChannel on -> on.version().body().revokes(side, dispute.claimed());
          case Answer.OnContract on -> on.version().body().revokes(side, dispute.claimed());
          case Answer.OnLease on ->
              dispute.kind() != Dispute.Kind.LEASE_CLAIM
                  && on.rank() == LeaseVersion.CLOSED_RANK
                  && !on.removals().isEmpty()
                  && defence.remover() == sender;
        };
  }

  private Status statusOf(Answer answer) {
    return switch (answer) {
      case Answer.OnChannel on -> state.channels.get(on.version().body().channel()).status();
      case Answer.OnContract on -> state.contracts.get(on.version().body().contract()).status();
      case Answer.OnLease on -> state.leases.get(on.lease()).status();
    };
  }
}
