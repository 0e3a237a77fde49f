import org.keelrow.deploy.Readiness;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.In;

/**
 * Reaches a machine's ledger with whichever release's jars it is run on. It submits each line of
 * its input, and prints each block's channels, leases and figures. Binary values are in Base64.
 */
void main(String[] arguments) {
  LedgerClient ledger = new Readiness(new Site(Path.of(arguments[0]))).ledger();
  ledger.followAll(
      block -> {
        for (var status : block.statuses()) {
          if (status instanceof Status.Channel || status instanceof Status.Lease) {
            IO.println("status " + Base64.getEncoder().encodeToString(status.encode()));
          }
        }
        IO.println("height " + block.height());
        ledger.totals().thenAccept(all -> IO.println("supply " + all.totals().sum()));
        ledger
            .overview()
            .thenAccept(now -> IO.println("queued " + now.waiting().get(Lane.HAND_OFFS.ordinal())));
      });
  for (String line; (line = IO.readln()) != null; ) {
    ledger.submit(In.decode(Base64.getDecoder().decode(line), Submission::read));
  }
  System.exit(0);
}
