import java.net.URI;
import java.time.Duration;
import java.time.YearMonth;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.RequestIds;
import org.keelrow.api.v1.*;

/** Buys a forward and marks it. Arguments: the node's URL, the buyer, the seller, the publisher. */
void main(String[] args) {
  var node = new KeelrowClient(URI.create(args[0]), System.getenv("KEELROW_TOKEN"));
  String month = YearMonth.now().toString();
  long cutOff = node.calls().getCutOff(CutOffQuery.newBuilder().setMonth(month).build()).getHeight();

  var forward =
      Forward.newBuilder()
          .setBuyer(End.FIRST)
          .setIndex("CAPE-DEMO")
          .setPublisher(args[3])
          .setMonth(month)
          .setCutOff(cutOff)
          .setLots(100)
          .setPrice(200_000) // Money is in cents.
          .setBuyerCollateral(6_000_000)
          .setSellerCollateral(6_000_000);
  var open = OpenContract.newBuilder().setPeer(args[2]).setTerms(Terms.newBuilder().setForward(forward));
  Result opened = run(node, Request.newBuilder().setParty(args[1]).setOpen(open));

  var mark =
      UpdateContract.newBuilder()
          .setContract(opened.getId())
          .setOperation(Operation.newBuilder().setMark(205_000));
  Result marked = run(node, Request.newBuilder().setParty(args[1]).setUpdate(mark));
  IO.println(opened.getId() + " is marked at " + marked.getState().getForward().getMark());
}

/** The client repeats a pending request under its id. If it gives up, only that id finds the outcome. */
Result run(KeelrowClient node, Request.Builder request) {
  String id = RequestIds.next();
  Result result = node.execute(request.setRequestId(id).build(), Duration.ofMinutes(1));
  if (result.getOutcome() != Result.Outcome.DONE) {
    throw new IllegalStateException("request " + id + ": " + result);
  }
  return result;
}
