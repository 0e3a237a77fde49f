package org.keelrow.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.KeelrowGrpc.KeelrowBlockingStub;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.deploy.Home;
import org.keelrow.drill.run.Threads;

/**
 * One party's program, which works with both releases. The old one ignores {@code seen_version}.
 */
record Desk(String name, Home node, KeelrowClient client) {
  private static final Duration WHOLE_UPGRADE = Duration.ofMinutes(15);

  Desk(String name, Home node) {
    this(name, List.of(node));
  }

  /** It uses whichever of a node's copies serves. */
  Desk(String name, List<Home> copies) {
    this(
        name,
        copies.getFirst(),
        new KeelrowClient(
            copies.stream().map(copy -> copy.api().uri()).toList(),
            copies.getFirst().operatorToken()));
  }

  /** Repeats a command, given as the inside of a JSON request, until it is done or has failed. */
  Result run(String command) {
    Result result = client.execute(request(command), WHOLE_UPGRADE);
    assertThat(result.getOutcome()).as("%s: %s", name, command).isNotSameAs(Result.Outcome.PENDING);
    return result;
  }

  /** Gives whatever the node has said after a moment. */
  Result once(String command) {
    return client.execute(request(command), Duration.ofSeconds(1));
  }

  private Request request(String command) {
    Request.Builder request = Request.newBuilder().setParty(name);
    try {
      JsonFormat.parser().merge("{" + command + "}", request);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(command, e);
    }
    return request.build();
  }

  Result done(String command) {
    Result result = run(command);
    assertThat(isDone(result)).as("%s: %s: %s", name, command, result).isTrue();
    return result;
  }

  static boolean isDone(Result result) {
    return result.getOutcome() == Result.Outcome.DONE;
  }

  /** Repeats a query while the node is away. */
  <T> T ask(Function<KeelrowBlockingStub, T> query) {
    while (true) {
      try {
        return query.apply(client.calls());
      } catch (StatusRuntimeException failure) {
        if (!Errors.isTransient(Errors.codeOf(failure))) {
          throw failure;
        }
        Threads.sleep(Duration.ofMillis(200));
      }
    }
  }

  PartyQuery itself() {
    return PartyQuery.newBuilder().setParty(name).build();
  }

  PartySummary summary() {
    return ask(node -> node.getSummary(itself()));
  }

  Contract contract(String id) {
    return ask(node -> node.getContract(query(id)));
  }

  /** The newest lease of a contract. */
  Lease leaseOf(String contract) {
    String id = contract(contract).getLeasesList().getLast();
    return ask(node -> node.getLease(query(id)));
  }

  private ObjectQuery query(String id) {
    return ObjectQuery.newBuilder().setParty(name).setId(id).build();
  }
}
