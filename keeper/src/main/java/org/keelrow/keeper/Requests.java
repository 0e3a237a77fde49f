package org.keelrow.keeper;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.keeper.disk.Upload;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Warnings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers nodes and other keepers. Only a node writes its log, and only its keepers also read. */
final class Requests implements FrameHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Requests.class);
  private static final Warnings WARNINGS = new Warnings(LOG);

  private final Vault vault;
  private final SyncLoop loop;
  private final Peers peers;
  private final Uploads uploads;
  private final Refills refills;
  private final Quotas quotas;

  /** A later state says all that an earlier one did, so one a sync is enough. */
  private final Map<Connection, Message.State> states = new HashMap<>();

  Requests(
      Vault vault, SyncLoop loop, Peers peers, Uploads uploads, Refills refills, Quotas quotas) {
    this.vault = vault;
    this.loop = loop;
    this.peers = peers;
    this.uploads = uploads;
    this.refills = refills;
    this.quotas = quotas;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    Packet packet = Packet.decode(frame);
    loop.execute(() -> handle(connection, packet.node(), packet.message()));
  }

  @Override
  public void onClose(Connection connection) {
    uploads.end(connection);
    loop.execute(
        () -> {
          vault.forgetReader(connection);
          refills.onClose(connection);
          peers.onConnectionClosed(connection.peer());
        });
  }

  private void handle(Connection from, Fingerprint node, Message message) {
    Roster roster = peers.roster();
    boolean isNode = from.peer().equals(node) && roster.serves(node);
    int peer = isNode ? Roster.NOT_A_PEER : roster.peerIndex(node, from.peer());
    boolean isPeer = peer != Roster.NOT_A_PEER;
    switch (message) {
      case Message.Fence fence when isNode && mayPromise(node, fence.promise()) ->
          reply(from, vault.replica(node).onFence(fence));
      case Message.Append append
          when isNode && mayPromise(node, Promise.unproven(append.epoch())) -> {
        peers.onWriterHeard(node);
        // A node of release 0.4 could not read it.
        if (append.epoch() >= Position.FIRST_SEALED_EPOCH) {
          tellRoom(from, node);
        }
        if (vault.hasRoomFor(node, append.entries())) {
          reply(from, vault.replica(node).onAppend(append));
        } else {
          WARNINGS.warn("No room for more unsaved entries of node {}", node.brief());
          from.close(); // On a new connection the node sends again what is missing.
        }
      }
      case Message.Sent sent when isNode -> vault.replica(node).onSent(sent);
      case Message.Probe probe when isPeer -> {
        Message.Summary summary = vault.replica(node).onProbe(peer, probe);
        if (summary != null) {
          loop.afterSync(() -> from.send(new Packet(node, summary).encode()));
        }
      }
      case Message.Copy part when isNode -> refills.onPart(from, part);
      // One connection carries the probes for many nodes, and configs do not change all at once.
      case Message.Probe _ -> LOG.debug("{} is not a keeper of node {}", from, node.brief());
      case Message.Fetch fetch when isNode || isPeer -> {
        Upload upload = vault.upload(from, node, fetch.after());
        loop.afterSync(() -> uploads.begin(from, node, upload));
      }
      case Message.LastEpoch(long origin) when roster.serves(from.peer()) ->
          from.send(new Packet(node, new Message.Fence(0, lastPromise(node, origin))).encode());
      case Message.NextPart _ when isNode || isPeer -> uploads.next(from, node);
      default -> {
        WARNINGS.warn(
            "Refused {} from {} for node {}",
            message.getClass().getSimpleName(),
            from,
            node.brief());
        from.close();
      }
    }
  }

  private Promise lastPromise(Fingerprint node, long origin) {
    Seal seal = vault.nodes().contains(node) ? vault.seal(node) : null;
    return seal != null && seal.origin() == origin ? vault.replica(node).promise() : Promise.NONE;
  }

  /** A promise must be one that its peers will believe. This also stops a node of release 0.4. */
  private boolean mayPromise(Fingerprint node, Promise promise) {
    return promise.epoch() <= vault.replica(node).promise().epoch()
        || new Proofs(node).isGenuine(promise);
  }

  private void tellRoom(Connection to, Fingerprint node) {
    Long room = quotas.takeRoom(node);
    if (room != null) {
      to.send(new Packet(node, new Message.Room(room)).encode());
    }
  }

  private void reply(Connection to, Message.State state) {
    if (states.put(to, state) == null) {
      loop.afterSync(() -> sendState(to));
    }
  }

  private void sendState(Connection to) {
    Message.State latest = states.remove(to);
    if (latest != null) {
      to.send(new Packet(to.peer(), latest).encode());
    }
    Quotas.Excess excess = quotas.takeNotice(to.peer());
    if (excess != null) {
      to.send(new Packet(to.peer(), new Message.OverQuota(excess.reason())).encode());
    }
  }
}
