package org.keelrow.keeper;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Connection;
import org.keelrow.net.FrameHandler;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.store.Alarm;

/** Stands in for a replica in a mass exit: each follower gets a snapshot of open hand-offs. */
record ExitFeed(Hash network, int handOffs) implements FrameHandler {
  private static final long HEIGHT = 1000;
  private static final int A_PART = 1000;

  @Override
  public void onFrame(Connection from, byte[] frame) {
    In in = new In(frame);
    long id = Frames.readId(in);
    Request request = Frames.readRequest(in, network);
    if (request instanceof Request.Follow) {
      from.send(Frames.reply(id, _ -> {}));
      var bookmark = new Bookmark(HEIGHT, Hash.ZERO, false);
      for (int first = 0; first < handOffs; first += A_PART) {
        BlockPart part = part(first, Math.min(first + A_PART, handOffs));
        from.send(Frames.reply(id, out -> out.put(part).put(bookmark).maybe(null)));
      }
    } else if (!(request instanceof Request.WatchSeats)) {
      from.send(Frames.reply(id, new ReplicaState(ReplicaState.Role.FOLLOWER, HEIGHT)));
    }
  }

  private BlockPart part(int first, int end) {
    Out alarms = new Out();
    for (int lease = first; lease < end; lease++) {
      alarms.put(Objects.requireNonNull(Alarm.of(handOff(lease))));
    }
    return new BlockPart(HEIGHT, true, List.of(), alarms.toBytes(), end == handOffs);
  }

  private static Status handOff(int lease) {
    return new Status.Lease(
        Hash.of(new Out().count(lease).toBytes()),
        List.of(200 + lease % 15_000, 1 + lease % 99, 0, 100 + lease % 97, 15_200 + lease % 14_999),
        new LeaseVersion.Active(1, 0, 9000, Collections.nCopies(3, new LeaseVersion.Loan(0, 0))),
        new Status.Window(1, HEIGHT, HEIGHT + 30 + lease % 30),
        new Status.Pot(1, HEIGHT),
        null,
        null,
        0);
  }
}
