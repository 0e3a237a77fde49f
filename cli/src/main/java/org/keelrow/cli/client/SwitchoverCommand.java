package org.keelrow.cli.client;

import org.jspecify.annotations.Nullable;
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
            calls -> calls.switchOver(NodeQuery.getDefaultInstance()),
            "'keelrow status' shows which copy is the standby.");
    session.print(
        before,
        screen ->
            screen.say(
                "The other copy has taken over, and "
                    + before.getName()
                    + " becomes its standby."));
  }
}
