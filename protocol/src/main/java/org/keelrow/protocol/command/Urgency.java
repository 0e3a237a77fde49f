package org.keelrow.protocol.command;

/**
 * What work is for, from the least pressing to the most. Every limit on room goes by this.
 *
 * <p>It is read from the form of a command or a step, so it is only a claim. Whoever makes room for
 * {@link #PROTECTIVE} work must bound it, by one place for each contract.
 */
public enum Urgency {
  /** An update that its client has sent as one of many. It gives way to single ones. */
  BULK,
  /** It may be a mark. Marks come in floods, and move no money. */
  MARK,
  /** It takes on something new: an open, a trade or a payment. */
  ORDINARY,
  /**
   * It keeps what a party has, or takes that out: a margin step, a renewal, a repayment, a defence,
   * a move to other hubs, a settlement, or the owner's or approver's word for one of those.
   */
  PROTECTIVE;

  /** Whether it gives way to all that moves money. */
  public boolean isAMark() {
    return compareTo(MARK) <= 0;
  }

  public static Urgency of(Command command) {
    return switch (command.asGiven()) {
      case Command.Update update ->
          update.sentAs() == ORDINARY && update.mayBeAMark() ? MARK : update.sentAs();
      case Command.FirstTry _ -> MARK;
      case Command.SetLimit _,
          Command.AcceptRate _,
          Command.Decide _,
          Command.WithdrawAsk _,
          Command.Countersign _,
          Command.Reroute _,
          Command.Settle _,
          Command.Freeze _,
          Command.HandOff _,
          Command.DeclineRenewal _,
          Command.Deposit _,
          Command.Withdraw _,
          Command.CloseChannel _,
          Command.Transfer _,
          Command.ToIssuer _,
          Command.Publish _,
          Command.SetPolicy _,
          Command.Summarise _ ->
          PROTECTIVE;
      default -> ORDINARY;
    };
  }

  /**
   * It is equal for commands that share a contract's reserved place. The decision on a node's own
   * step has one apart, which no trade's approval can take.
   */
  public static Object kindOf(Command command) {
    return command.asGiven() instanceof Command.Decide decision && Step.isTagged(decision.ask())
        ? Step.class
        : command.asGiven().getClass();
  }

  /** As the step shows it, to one who knows nothing of its contract. */
  public static Urgency of(Step step) {
    if (Step.isTagged(step.id())) {
      return PROTECTIVE;
    }
    return step.kind() == Step.Kind.APPLY ? MARK : ORDINARY;
  }
}
