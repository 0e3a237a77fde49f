package org.keelrow.cli.client;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.api.v1.DoubtQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RequestOrBuilder;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Option;

/**
 * For a command that sends a price: has the node weigh it, and asks about what looks like a slip.
 */
final class Confirmation {
  private static final int MOST_IN_A_CALL = 1000;

  @Option(
      names = "--confirm",
      description = "Even if it looks like a slip, such as a price that is far from the market")
  private boolean confirmed;

  boolean isGiven() {
    return confirmed;
  }

  /** Whether the node may have doubts about it. {@link Order} sends none that was not weighed. */
  static boolean isADeal(RequestOrBuilder request) {
    return request.hasOpen()
        || request.hasUpdate()
        || request.hasSettle()
        || request.getDecide().getApprove();
  }

  /** Returns only if the request may be sent. */
  void require(String label, Request.Builder request, Order order) {
    require(List.of(new Order.Part(label, "", request)), order);
  }

  /** Returns only if all may be sent. */
  void require(List<Order.Part> parts, Order order) {
    Session session = order.session();
    order.noteWeighed();
    int doubts =
        confirmed ? 0 : noteDoubts(parts.stream().map(order::underItsId).toList(), session);
    if (doubts == 0) {
      return;
    }
    String doubt = doubts == 1 ? "That looks like a slip." : "Those look like slips.";
    if (!session.canAsk() || !session.ask(doubt + " Type yes to go on: ")) {
      order.resume();
      throw Failure.refused(
          "%s %s If it is meant, add --confirm.".formatted(Order.NOTHING_SENT, doubt));
    }
    confirmed = true;
    order.pin("--confirm");
  }

  /** Shows the node's doubts, and says how many there are. */
  static int noteDoubts(List<Order.Part> parts, Session session) {
    List<String> notes = new ArrayList<>();
    for (List<Order.Part> some : Lists.partition(parts, MOST_IN_A_CALL)) {
      var query = DoubtQuery.newBuilder().setParty(session.party());
      some.forEach(part -> query.addRequests(part.request()));
      List<String> doubts = session.calls().getDoubts(query.build()).getDoubtsList();
      for (int n = 0; n < some.size(); n++) {
        if (!doubts.get(n).isEmpty()) {
          notes.add(Words.plain("%s: %s.".formatted(some.get(n).label(), doubts.get(n))));
        }
      }
    }
    notes.forEach(session.screen()::note);
    return notes.size();
  }
}
