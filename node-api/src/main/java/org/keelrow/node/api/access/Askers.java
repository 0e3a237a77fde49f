package org.keelrow.node.api.access;

import com.google.protobuf.TextFormat;
import java.nio.file.Files;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Notes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Asker;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Deal;
import org.keelrow.protocol.command.Proposal;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.party.contract.StepCost;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.StripRules;

/**
 * Tells a party which token asks, and for what, so that its policy can make that wait for a second.
 * What an approver is to see is kept as an {@link AuditEntry}, with the words in its detail.
 */
public record Askers(Host host) {
  /** With a proposal's id after it, the name of a file beside the node's tokens. */
  private static final String OVERRIDE = "approve-";

  /** A command for a request. A mark sets no payout, so it never waits. */
  public Command of(Caller caller, Request request, Command command) {
    return request.getUpdate().getOperation().hasMark()
        ? command
        : asked(caller, command, () -> shown(request, command), hasTheFiles(caller, request));
  }

  /**
   * For what the node does itself, such as making a token. Blocks, and returns only if that may be
   * done now, once.
   *
   * @param centsAtRate the most that it could cost, given the most that the hubs may charge
   */
  public void permit(
      Caller caller,
      int account,
      String action,
      Supplier<String> words,
      LongUnaryOperator centsAtRate) {
    if (!host.views(account).hasGuard()) {
      return;
    }
    AuditEntry shown = AuditEntry.newBuilder().setAction(action).setDetail(words.get()).build();
    Command permit = asked(caller, new Command.Permit(centsAtRate), () -> shown, false);
    switch (new Notes(host, account).ask("permit/" + UUID.randomUUID(), permit)) {
      case Reply.Done _ -> {}
      case Reply.Failed failed -> throw failed.code().because(failed.detail());
      case Reply.Pending pending ->
          throw new ApiError(
              ErrorCode.NEEDS_APPROVAL, pending.waitingFor() + "; ask again once it has that");
      default -> throw new IllegalStateException("a summary answered " + action);
    }
  }

  private Command asked(
      Caller caller, Command command, Supplier<AuditEntry> shown, boolean hasTheFiles) {
    Supplier<Blob> asked = () -> new Blob(shown.get().toByteArray());
    return new Command.Asked(
        command,
        new Asker(caller.token().getId(), asked, this::weigh, hasTheFiles, caller::seesEnded));
  }

  /** Whoever can write there can take the key, so this gives nothing away. */
  public boolean hasTheFiles(Caller caller, Request request) {
    return request.hasCountersign()
        && caller.token().getRole() == Role.OPERATOR
        && Files.exists(
            host.config()
                .nodeSettings()
                .tokens()
                .resolveSibling(OVERRIDE + request.getCountersign().getProposal()));
  }

  private static AuditEntry shown(Request request, Command command) {
    Request same = request.toBuilder().clearParty().clearTag().clearWaitMs().clearAgeMs().build();
    return AuditEntry.newBuilder()
        .setAction(Audit.actionOf(request))
        .setRequest(same)
        .setContract(command.asGiven() instanceof Command.OnContract on ? "" + on.contract() : "")
        .setDetail(TextFormat.printer().printToString(same.toBuilder().clearRequestId()))
        .build();
  }

  /** Only forwards and running balances have a measure. A portfolio's trade can lose its limit. */
  private long weigh(Deal deal) {
    String rules = deal.terms().rules();
    return deal.costsOnlyKnownInterest()
            || StripRules.isStripOrForward(rules)
            || rules.equals(BalanceRules.NAME)
        ? StepCost.of(deal, host.network().params()).total()
        : Proposal.UNWEIGHED;
  }
}
