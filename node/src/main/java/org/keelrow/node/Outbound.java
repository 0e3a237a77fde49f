package org.keelrow.node;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.message.Message;

/**
 * Sends mail to the nodes that the directory names, on one link to each. Mail between two parties
 * of this node goes the same way, so it is checked like any other. Nothing is sent twice: the
 * parties repeat what goes unanswered.
 */
final class Outbound {
  private static final int FRAME_BYTES = 64 << 10;

  private final Transport transport;
  private final Directory directory;
  private final Tally tally;
  private final Map<Endpoint, Link> links = new ConcurrentHashMap<>();
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();

  /** The link is null if that revision of the listing has no usable address. */
  private record Route(long revision, @Nullable Link link) {}

  Outbound(Transport transport, Directory directory, Tally tally) {
    this.transport = transport;
    this.directory = directory;
    this.tally = tally;
  }

  /** Gathers one thread's mail into a frame for each node. */
  final class Batch {
    private final Map<Link, Frame> frames = new HashMap<>();

    void add(Mail mail) {
      Link link = linkTo(mail.to());
      if (link == null) {
        tally.messagesDropped.increment();
        return;
      }
      Frame frame = frames.computeIfAbsent(link, _ -> new Frame());
      frame.bytes.put(mail);
      frame.count++;
      if (frame.bytes.size() >= FRAME_BYTES) {
        frames.remove(link);
        send(link, frame);
      }
    }

    void flush() {
      frames.forEach(Outbound.this::send);
      frames.clear();
    }
  }

  private static final class Frame {
    final Out bytes = new Out().u8(Message.FORMAT);
    int count;
  }

  private void send(Link link, Frame frame) {
    boolean taken = link.send(frame.bytes.toBytes());
    (taken ? tally.messagesSent : tally.messagesDropped).add(frame.count);
  }

  private @Nullable Link linkTo(int account) {
    Status.Listing listing = directory.listing(account);
    if (listing == null) {
      return null;
    }
    Route route = routes.get(account);
    if (route == null || route.revision != listing.revision()) {
      route = new Route(listing.revision(), linkTo(listing.profile()));
      routes.put(account, route);
    }
    return route.link;
  }

  private @Nullable Link linkTo(Profile profile) {
    Address address;
    try {
      address = Address.parse(profile.address());
    } catch (IllegalArgumentException notAnAddress) {
      return null;
    }
    return links.computeIfAbsent(
        new Endpoint(address, Fingerprint.of(profile.node().encode())),
        endpoint -> transport.connectOnDemand(endpoint, (connection, _) -> connection.close()));
  }
}
