package org.keelrow.cli.client;

import org.keelrow.api.v1.ProposalList;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.WaitingProposal;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** What waits for a second token. */
@Command(name = "proposal", description = "See, approve and reject what waits for a second token")
public final class ProposalCommands {
  private static final String ID = "From 'keelrow proposal list'";

  @Command(description = "Show each in full")
  void list(@Mixin Session session) {
    ProposalList list = session.calls().listProposals(session.query());
    session.print(
        list,
        screen -> {
          list.getProposalsList().forEach(proposal -> show(proposal, screen, session.times()));
          screen.say(
              list.getProposalsCount() == 0
                  ? "Nothing waits."
                  : "In the fields, money is in cents, and a price is in cents a lot.");
        });
  }

  @Command(description = "Approve one that another token asked for, which starts it")
  void approve(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin Order order) {
    order.send(
        decision(id, true),
        _ -> "Approved. Whoever asked repeats their command, to hear its end or to finish it.");
  }

  @Command(description = "Reject one, or take back your own")
  void reject(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin Order order) {
    order.send(decision(id, false), _ -> "Rejected.");
  }

  private static Request.Builder decision(String id, boolean approve) {
    Request.Builder request = Request.newBuilder();
    request.getCountersignBuilder().setProposal(id).setApprove(approve);
    return request;
  }

  private static void show(WaitingProposal proposal, Screen screen, Times times) {
    screen.show(
        Table.facts()
            .row("Proposal", proposal.getId())
            .row(
                "Asked by", Words.plain("token " + proposal.getToken() + " " + proposal.getLabel()))
            .row("Action", proposal.getAction())
            .any("Can cost", proposal.hasAtRisk() ? Dollars.of(proposal.getAtRisk()) : "")
            .any("Approved by", proposal.getApprovedBy())
            .row("Ends", times.when(proposal.getExpiresAt())));
    proposal.getText().lines().forEach(line -> screen.say("    " + line));
    screen.blank();
  }
}
