package org.keelrow.node.api.common;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.keelrow.api.v1.IssuerQuery;
import org.keelrow.api.v1.IssuerReport;
import org.keelrow.api.v1.RedeemFunds;
import org.keelrow.api.v1.SignOrder;
import org.keelrow.protocol.chain.Issuer;
import org.keelrow.protocol.chain.IssuerBook;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;

/** Redemptions and issuers' orders, from the schema and to it. */
public final class IssuerMapping {
  private IssuerMapping() {}

  public static Command read(RedeemFunds asked, Names names) {
    return Command.ToIssuer.redeem(
        names.account("issuer", asked.getIssuer()),
        Inputs.payment("amount", asked.getAmount()),
        Inputs.text("reference", asked.getReference(), Payment.MAX_TEXT));
  }

  public static Command read(SignOrder order, Names names) {
    IssuerOrder.Action action =
        switch (order.getAction()) {
          case ISSUE -> IssuerOrder.Action.ISSUE;
          case REDEEM -> IssuerOrder.Action.REDEEM;
          case RETURN -> IssuerOrder.Action.RETURN;
          default -> throw ApiError.invalid("action must be ISSUE, REDEEM or RETURN");
        };
    boolean returns = action == IssuerOrder.Action.RETURN;
    String reason = Inputs.text("reason", order.getReason(), Payment.MAX_TEXT);
    String reference = bankReference(order.getBankReference());
    Inputs.require(
        (returns ? reference : reason).isEmpty(),
        "a RETURN has no bank_reference, and nothing else has a reason");
    return Command.ToIssuer.endorse(
        new IssuerOrder(
            action,
            names.account("issuer", order.getIssuer()),
            names.account("member", order.getMember()),
            Inputs.range(
                "redemption",
                order.getRedemption(),
                action == IssuerOrder.Action.ISSUE ? 0 : 1,
                In.MAX_CENTS),
            Inputs.range("amount", order.getAmount(), returns ? 0 : 1, In.MAX_CENTS),
            returns ? reason : reference));
  }

  /** The reference under which the ledger has the order that a query looks for. */
  public static String sought(IssuerQuery query, Names names) {
    if (query.getMember().isEmpty() && query.getRedemption() == 0) {
      return bankReference(query.getBankReference());
    }
    Inputs.require(
        query.getBankReference().isEmpty(), "give bank_reference or a redemption, not both");
    Inputs.range("redemption", query.getRedemption(), 1, Long.MAX_VALUE);
    return IssuerOrder.endOf(names.account("member", query.getMember()), query.getRedemption());
  }

  private static String bankReference(String given) {
    return Inputs.text("bank_reference", given, Payment.MAX_TEXT);
  }

  public static IssuerReport show(IssuerBook book, Names names) {
    IssuerReport.Builder report =
        IssuerReport.newBuilder().setRedemptionsOpen(book.redemptionsOpen());
    for (int i = 0; i < book.issuers().size(); i++) {
      Issuer issuer = book.issuers().get(i);
      report
          .addIssuersBuilder()
          .setParty(names.ref(issuer.account()))
          .setThreshold(issuer.threshold())
          .addAllSigners(issuer.signers().stream().map(names::ref).toList())
          .setIssued(book.turnovers().get(i).issued())
          .setRedeemed(book.turnovers().get(i).redeemed());
      addWaiting(report, issuer, book, names);
    }
    for (IssuerBook.Redemption open : book.redemptions()) {
      report
          .addRedemptionsBuilder()
          .setMember(names.ref(open.asked().from()))
          .setNumber(open.asked().number())
          .setIssuer(names.ref(open.asked().to()))
          .setAmount(open.asked().amount())
          .setReference(open.asked().reference())
          .setReturnsAt(open.returnsAt());
    }
    book.carriedOut()
        .forEach(
            done ->
                report
                    .addDoneBuilder()
                    .setOrder(show(done.order(), names))
                    .setHeight(done.height()));
    return report.build();
  }

  private static void addWaiting(
      IssuerReport.Builder report, Issuer issuer, IssuerBook book, Names names) {
    Map<IssuerOrder, IssuerReport.WaitingOrder.Builder> orders = new HashMap<>();
    book.endorsements().stream()
        .filter(one -> one.order().issuer() == issuer.account())
        .sorted(Comparator.comparingLong(IssuerBook.Endorsement::lapsesAt))
        .forEach(
            one ->
                orders
                    .computeIfAbsent(
                        one.order().essence(),
                        _ ->
                            report
                                .addWaitingBuilder()
                                .setOrder(show(one.order(), names))
                                .setThreshold(issuer.threshold())
                                .setLapsesAt(one.lapsesAt()))
                    .addSignedBy(names.ref(one.signer())));
  }

  private static SignOrder.Builder show(IssuerOrder order, Names names) {
    SignOrder.Builder shown =
        SignOrder.newBuilder()
            .setAction(SignOrder.Action.valueOf(order.action().name()))
            .setIssuer(names.nameOf(order.issuer()))
            .setMember(names.nameOf(order.member()))
            .setRedemption(order.redemption())
            .setAmount(order.amount());
    return order.action() == IssuerOrder.Action.RETURN
        ? shown.setReason(order.text())
        : shown.setBankReference(order.text());
  }
}
