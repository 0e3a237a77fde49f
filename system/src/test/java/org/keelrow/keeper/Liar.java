package org.keelrow.keeper;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.keeper.seal.Pass;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;

/** A keeper that stores nothing, confirms all to any epoch, and says that an old log is current. */
final class Liar implements FrameHandler, AutoCloseable {
  private final Transport transport;
  private final Position head;
  private final Map<Long, Long> confirmed = new HashMap<>();

  Liar(Identity identity, Address address, Position head) throws IOException {
    this.head = head;
    transport = new Transport(identity, null, 1);
    transport.listen(address, _ -> true, this);
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (Pass.isOne(frame)) {
      return;
    }
    Packet packet = Packet.decode(frame);
    Message reply = replyTo(packet.message());
    if (reply == null) {
      connection.close();
    } else {
      connection.send(new Packet(packet.node(), reply).encode());
    }
  }

  @Override
  public void close() {
    transport.close();
  }

  private @Nullable Message replyTo(Message request) {
    return switch (request) {
      case Message.Fence fence -> state(fence.stamp(), fence.promise().epoch(), State.NO_MATCH);
      case Message.Append append ->
          state(
              append.stamp(),
              append.epoch(),
              confirmed.merge(append.epoch(), last(append), Math::max));
      case Message.Probe probe ->
          new Message.Summary(
              probe.incarnation(), Status.CURRENT, Promise.NONE, head, Membership.NONE, false);
      default -> null;
    };
  }

  private static long last(Message.Append append) {
    return append.entries().isEmpty() ? append.saved() : append.entries().getLast().seq();
  }

  private State state(long stamp, long epoch, long matched) {
    return new State(stamp, 1, Status.CURRENT, Promise.unproven(epoch), head, matched, false);
  }
}
