package org.keelrow.cli.client;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Moves a node to its standby. */
@Command(
    name = "switchover",
    description = "Have a node's standby take over. The copy that served becomes the standby")
public final class SwitchoverCommand implements Runnable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(250);

  @Parameters(
      paramLabel = "NODE",
      arity = "0..1",
      description = "Either copy, as 'keelrow status' names it. Or name it by --as or --node")
  private @Nullable String node;

  @Mixin private Session session;

  @Override
  public void run() {
    if (node != null) {
      session.useNode(node);
    }
    NodeStatus before =
        session.change(
            _ -> switchOver(new KeelrowClient(session.channel()), PATIENCE),
            "'keelrow status' shows which copy is the standby.");
    session.print(
        before,
        screen ->
            screen.say(
                "The other copy has taken over, and "
                    + before.getName()
                    + " becomes its standby."));
  }

  /**
   * A copy waits only a moment for its standby, so that it can go on itself if need be. After that,
   * the epochs that it states tell which of the two has.
   */
  static NodeStatus switchOver(KeelrowClient copy, Duration patience) {
    NodeStatus before = copy.calls().getNode(NodeQuery.getDefaultInstance());
    try {
      return copy.calls().switchOver(NodeQuery.getDefaultInstance());
    } catch (StatusRuntimeException failure) {
      boolean isOpen = Errors.detailOf(failure).endsWith(Errors.UNDECIDED);
      for (var waited = Stopwatch.createStarted();
          isOpen && waited.elapsed().compareTo(patience) < 0;
          Uninterruptibles.sleepUninterruptibly(POLL)) {
        NodeStatus now = statusIfAny(copy);
        if (now.getOtherEpoch() > before.getEpoch()) {
          return before;
        } else if (now.getEpoch() > before.getEpoch()) {
          throw Errors.toStatus(
                  ErrorCode.NOT_READY,
                  "the standby did not take over, so " + now.getName() + " serves again")
              .asRuntimeException();
        }
      }
      throw failure;
    }
  }

  /** Its port closes for a moment as it becomes the standby. */
  private static NodeStatus statusIfAny(KeelrowClient copy) {
    try {
      return copy.calls().getNode(NodeQuery.getDefaultInstance());
    } catch (StatusRuntimeException closed) {
      return NodeStatus.getDefaultInstance();
    }
  }
}
