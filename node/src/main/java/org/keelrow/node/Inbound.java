package org.keelrow.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.net.Connection;
import org.keelrow.net.FrameHandler;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.Message;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes mail from other nodes to the shards. Decoding and the arithmetic of signatures happen here,
 * on the I/O threads, so that one busy party can use several cores.
 */
final class Inbound implements FrameHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);

  private final Hash network;
  private final Directory directory;
  private final Map<Integer, Shard> hosted;
  private final Tally tally;

  Inbound(Hash network, Directory directory, Map<Integer, Shard> hosted, Tally tally) {
    this.network = network;
    this.directory = directory;
    this.hosted = hosted;
    this.tally = tally;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    Map<Shard, List<Mail>> byShard;
    try {
      byShard = sort(Hash.read(new In(connection.peer().bytes())), frame);
    } catch (Malformed e) {
      LOG.warn("Closing the connection with {}: malformed mail, {}", connection, e.getMessage());
      connection.close();
      return;
    }
    byShard.forEach(
        (shard, mail) -> {
          tally.messagesReceived.add(mail.size());
          if (!shard.deliver(mail, frame.length)) {
            connection.pauseReading();
            shard.whenRoom(connection::resumeReading);
          }
        });
  }

  private Map<Shard, List<Mail>> sort(Hash sendingNode, byte[] frame) {
    Map<Shard, List<Mail>> byShard = new HashMap<>();
    for (In in = new In(frame).format(Message.FORMAT); !in.isDone(); ) {
      Mail mail = Mail.read(in);
      Shard shard = hosted.get(mail.to());
      Status.Listing sender = directory.listing(mail.from());
      // A mismatch need not be an attack: one of the two nodes may be a block behind.
      if (shard == null || sender == null || !sender.profile().node().equals(sendingNode)) {
        tally.messagesDropped.increment();
      } else {
        mail.message().precheck(network, directory, mail.from(), mail.to());
        byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(mail);
      }
    }
    return byShard;
  }
}
