package org.keelrow.cli.client;

import java.util.List;
import java.util.stream.Collectors;
import org.keelrow.api.v1.DirectoryQuery;
import org.keelrow.api.v1.IssuerQuery;
import org.keelrow.api.v1.IssuerReport;
import org.keelrow.api.v1.PartyRef;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.SignOrder;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.chain.IssuerOrder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What an issuer's signers do. Each gives the same command at its own node. */
@Command(name = "issuer", description = "List issuers, and sign their orders to issue and redeem")
public final class IssuerCommands {
  private static final String BANK_REFERENCE =
      "The bank's reference for the payment. It acts only once";
  private static final String LAPSED =
      "It was signed, but not carried out. The signature has lapsed, or another order has replaced it.";
  private static final String NUMBER = "The redemption's number, from 'keelrow issuer list'";

  @Command(description = "List the issuers, open redemptions, and orders that need signatures")
  void list(@Mixin Session session) {
    IssuerReport report = report(session, "");
    Times times = session.times();
    Table issuers = Table.of("issuer", "signers", ">issued", ">redeemed");
    for (IssuerReport.Listing issuer : report.getIssuersList()) {
      issuers.row(
          issuer.getParty().getName(),
          issuer.getSignersCount() == 0
              ? "retired"
              : issuer.getThreshold() + " of " + names(issuer.getSignersList()),
          Dollars.of(issuer.getIssued()),
          Dollars.of(issuer.getRedeemed()));
    }
    Table open = Table.of("issuer", "member", ">redemption", ">amount", "reference", "goes back");
    for (IssuerReport.Redemption one : report.getRedemptionsList()) {
      open.row(
          one.getIssuer().getName(),
          one.getMember().getName(),
          one.getNumber(),
          Dollars.of(one.getAmount()),
          one.getReference(),
          times.when(one.getReturnsAt()));
    }
    Table waiting = Table.of("issuer", "order", "signed by", ">needs", "lapses");
    for (IssuerReport.WaitingOrder one : report.getWaitingList()) {
      waiting.row(
          one.getOrder().getIssuer(),
          words(one.getOrder()),
          names(one.getSignedByList()),
          one.getThreshold(),
          times.when(one.getLapsesAt()));
    }
    session.print(
        report,
        screen -> {
          screen.show(issuers, "This ledger has no issuer.");
          screen.blank();
          screen.show(open, "No redemption is open.");
          if (report.getRedemptionsOpen() > report.getRedemptionsCount()) {
            screen.say(
                "These are the oldest of " + Words.number(report.getRedemptionsOpen()) + ".");
          }
          if (report.getWaitingCount() > 0) {
            screen.blank();
            screen.show(waiting);
          }
        });
  }

  @Command(description = "Show what a bank reference was used for")
  void find(
      @Parameters(paramLabel = "BANK_REFERENCE", description = "In any case") String reference,
      @Mixin Session session) {
    IssuerReport report = report(session, reference);
    Table done = Table.of("issuer", "order", ">block");
    report
        .getDoneList()
        .forEach(
            one -> done.row(one.getOrder().getIssuer(), words(one.getOrder()), one.getHeight()));
    session.print(report, screen -> screen.show(done, "No issuer has used it."));
  }

  @Command(description = "Sign that a member has paid money in at the bank")
  void issue(
      @Parameters(paramLabel = "ISSUER", description = "Whose signer you are") String issuer,
      @Parameters(paramLabel = "MEMBER", description = "Who gets the money") String member,
      @Parameters(paramLabel = "DOLLARS", description = "How much") Dollars amount,
      @Parameters(paramLabel = "BANK_REFERENCE", description = BANK_REFERENCE) String reference,
      @Mixin Order order) {
    sign(
        order,
        orderOf(SignOrder.Action.ISSUE, issuer, member)
            .setAmount(amount.cents())
            .setBankReference(reference));
  }

  @Command(description = "Sign that a redemption is paid out at the bank")
  void redeem(
      @Parameters(paramLabel = "ISSUER", description = "Whose signer you are") String issuer,
      @Parameters(paramLabel = "MEMBER", description = "Who asked") String member,
      @Parameters(paramLabel = "NUMBER", description = NUMBER) long number,
      @Parameters(paramLabel = "DOLLARS", description = "Its whole amount") Dollars amount,
      @Parameters(paramLabel = "BANK_REFERENCE", description = BANK_REFERENCE) String reference,
      @Mixin Order order) {
    sign(
        order,
        orderOf(SignOrder.Action.REDEEM, issuer, member)
            .setRedemption(number)
            .setAmount(amount.cents())
            .setBankReference(reference));
  }

  @Command(name = "return", description = "Sign that a redemption goes back to its member")
  void giveBack(
      @Parameters(paramLabel = "ISSUER", description = "Whose signer you are") String issuer,
      @Parameters(paramLabel = "MEMBER", description = "Who asked") String member,
      @Parameters(paramLabel = "NUMBER", description = NUMBER) long number,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "For the member to read")
          String reason,
      @Mixin Order order) {
    sign(
        order,
        orderOf(SignOrder.Action.RETURN, issuer, member).setRedemption(number).setReason(reason));
  }

  private static SignOrder.Builder orderOf(SignOrder.Action action, String issuer, String member) {
    return SignOrder.newBuilder().setAction(action).setIssuer(issuer).setMember(member);
  }

  /**
   * It ends well only if the order is carried out, since a bank may pay on the strength of that.
   */
  private static void sign(Order order, SignOrder.Builder asked) {
    order.check(Request.newBuilder().setSignOrder(asked), "");
    Session session = order.session();
    session
        .screen()
        .effects()
        .sending("It is signed. 'keelrow issuer list' shows if it still waits.");
    asked
        .setIssuer(nameOf(session, asked.getIssuer()))
        .setMember(nameOf(session, asked.getMember()));
    boolean returns = asked.getAction() == SignOrder.Action.RETURN;
    IssuerReport report =
        returns ? reportOnItsRedemption(session, asked) : report(session, asked.getBankReference());
    if (session.json()) {
      session.screen().json(report);
    }
    for (IssuerReport.WaitingOrder waiting : report.getWaitingList()) {
      if (agree(waiting.getOrder(), asked)) {
        throw new Failure(
            Failure.Exit.PENDING,
            "Signed, but it has only %d of the %d signatures that it needs, so no money has moved. Another signer must give the same command."
                .formatted(waiting.getSignedByCount(), waiting.getThreshold()));
      }
    }
    if (report.getDoneList().stream().noneMatch(done -> agree(done.getOrder(), asked))) {
      session.screen().effects().answered();
      throw returns ? notReturned(report, asked) : Failure.refused(LAPSED);
    }
    session.screen().effects().allDone();
    if (!session.json()) {
      session
          .screen()
          .say(returns ? "The money has gone back." : "Carried out: " + words(asked.build()) + ".");
    }
  }

  private static Failure notReturned(IssuerReport report, SignOrder.Builder asked) {
    if (report.getDoneCount() > 0) {
      return Failure.refused(
          "It was not returned, but paid out as %s."
              .formatted(report.getDone(0).getOrder().getBankReference()));
    }
    boolean open =
        report.getRedemptionsList().stream()
            .anyMatch(
                one ->
                    one.getMember().getName().equals(asked.getMember())
                        && one.getNumber() == asked.getRedemption());
    return open
        ? Failure.refused(LAPSED)
        : new Failure(
            Failure.Exit.PARTLY,
            "It was signed, but the ledger cannot tell whether the money went back or was paid out."
                + " It records that from edition 4 on. The issuer's statement shows which.");
  }

  private static boolean agree(SignOrder shown, SignOrder.Builder asked) {
    return IssuerOrder.plain(shown.getBankReference())
            .equals(IssuerOrder.plain(asked.getBankReference()))
        && asked
            .clone()
            .setBankReference(shown.getBankReference())
            .setReason(shown.getReason())
            .build()
            .equals(shown);
  }

  /** A party may have been given by its number. */
  private static String nameOf(Session session, String party) {
    return session
        .calls()
        .listParties(DirectoryQuery.newBuilder().setName(party).build())
        .getParties(0)
        .getName();
  }

  private static IssuerReport report(Session session, String bankReference) {
    return session
        .calls()
        .getIssuers(
            IssuerQuery.newBuilder()
                .setParty(session.party())
                .setBankReference(bankReference)
                .build());
  }

  private static IssuerReport reportOnItsRedemption(Session session, SignOrder.Builder order) {
    var query =
        IssuerQuery.newBuilder().setMember(order.getMember()).setRedemption(order.getRedemption());
    return session.calls().getIssuers(query.setParty(session.party()).build());
  }

  private static String words(SignOrder order) {
    String dollars = Dollars.of(order.getAmount());
    String redemption = order.getMember() + "'s redemption " + order.getRedemption();
    return switch (order.getAction()) {
      case ISSUE ->
          "issue %s to %s for %s".formatted(dollars, order.getMember(), order.getBankReference());
      case REDEEM -> "pay %s of %s as %s".formatted(redemption, dollars, order.getBankReference());
      default -> "return " + redemption;
    };
  }

  private static String names(List<PartyRef> parties) {
    return parties.stream().map(PartyRef::getName).collect(Collectors.joining(", "));
  }
}
