package org.keelrow.drill.load;

import io.grpc.StatusRuntimeException;
import java.util.function.BiConsumer;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.drill.run.Contract;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Run;

/**
 * A settlement or resize names the version that its maker saw. After a thaw, or a step whose
 * outcome never came, the drill's may be stale. It then reads the contract and asks again, as a
 * desk would.
 */
record SeenVersions(Run run) {
  /**
   * @param sender sends a request to the party, and passes its outcome to the callback
   */
  void ask(
      Contract contract,
      int party,
      Request.Builder request,
      BiConsumer<Request.Builder, Driver.Callback> sender,
      Driver.Callback done) {
    sender.accept(
        request.setSeenVersion(contract.seenVersion),
        (result, at) -> {
          // The end that is asked may not have the other's last confirmed version yet.
          if (result.getCode() != ErrorCode.STALE && result.getCode() != ErrorCode.INVALID) {
            done.onResult(result, at);
            return;
          }
          run.driver()
              .submitAfter(
                  () -> read(contract, party),
                  version -> {
                    if (version == request.getSeenVersion() || version == 0) {
                      done.onResult(result, at);
                    } else {
                      sender.accept(request.setSeenVersion(version), done);
                    }
                  });
        });
  }

  /** Gives 0 if the party is away. */
  private long read(Contract contract, int party) {
    try {
      return run.client(party)
          .calls()
          .getContract(
              ObjectQuery.newBuilder()
                  .setParty(Integer.toString(party))
                  .setId(contract.id().toString())
                  .build())
          .getState()
          .getVersion();
    } catch (StatusRuntimeException away) {
      return 0;
    }
  }
}
