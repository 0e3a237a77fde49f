package org.keelrow.keeper;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.keeper.disk.Upload;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Message;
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
  private final Quotas quotas;

  /** A later state says all that an earlier one did, so one a sync is enough. */
  private final Map<Connection, Message.State> states = new HashMap<>();

  Requests(Vault vault, SyncLoop loop, Peers peers, Uploads uploads, Quotas quotas) {
    this.vault = vault;
    this.loop = loop;
    this.peers = peers;
    this.uploads = uploads;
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
          peers.onConnectionClosed(connection.peer());
        });
  }

  private void handle(Connection from, Fingerprint node, Message message) {
    Roster roster = peers.roster();
    boolean isNode = from.peer().equals(node) && roster.serves(node);
    int peer = isNode ? Roster.NOT_A_PEER : roster.peerIndex(node, from.peer());
    boolean isPeer = peer != Roster.NOT_A_PEER;
    switch (message) {
      case Message.Fence fence when isNode -> reply(from, vault.replica(node).onFence(fence));
      case Message.Append append when isNode -> {
        peers.onWriterHeard(node);
        reply(from, vault.replica(node).onAppend(append));
      }
      case Message.Sent sent when isNode -> vault.replica(node).onSent(sent);
      case Message.Probe probe when isPeer -> {
        Packet summary = new Packet(node, vault.replica(node).onProbe(peer, probe));
        loop.afterSync(() -> from.send(summary.encode()));
      }
      // One connection carries the probes for many nodes, and configs do not change all at once.
      case Message.Probe _ -> LOG.debug("{} is not a keeper of node {}", from, node.brief());
      case Message.Fetch fetch when isNode || isPeer -> {
        Upload upload = vault.upload(from, node, fetch.after());
        loop.afterSync(() -> uploads.begin(from, node, upload));
      }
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
