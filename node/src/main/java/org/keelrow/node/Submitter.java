package org.keelrow.node;

import java.util.function.Consumer;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;

/** As {@link Host#submit}, for the node's own commands, which are not counted as a client's. */
@FunctionalInterface
interface Submitter {
  void submit(int account, String requestId, Command command, Consumer<Reply> callback);
}
