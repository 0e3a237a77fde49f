package org.keelrow.formats;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.keeper.KeeperServer;
import org.keelrow.keeper.client.Cache;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.KeeperCount;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Transport;

/** Four empty keepers of one node. The kept folders have no keys, so its identity is new too. */
final class NewKeepers implements KeeperLog.Listener, AutoCloseable {
  private final Identity node = Identity.generate();
  private final List<KeeperServer> servers = new ArrayList<>();
  private final List<Endpoint> endpoints;

  NewKeepers(Path folder) throws IOException {
    for (int keeper = 0; keeper < KeeperCount.USUAL; keeper++) {
      servers.add(
          new KeeperServer(
              new Transport(Identity.generate(), null, 1),
              Address.loopback(0),
              folder.resolve("new-keeper-" + keeper),
              List.of(),
              new Limits(64 << 10, 4, 1 << 20)));
    }
    endpoints = servers.stream().map(KeeperServer::endpoint).toList();
    servers.forEach(each -> each.serve(List.of(new Served(node.fingerprint(), endpoints, null))));
  }

  /** Does as {@code keelrow recover}, without which no start would fill empty keepers. */
  void recoverFrom(Cache disk) throws InterruptedException {
    try (Transport transport = new Transport(node, null, 1)) {
      disk.noteLastSave(
          Recovery.survey(transport, node.fingerprint(), endpoints, null, disk.watermark())
              .decision());
    }
  }

  /** Takes the node's log through a start on this disk, and stops it. */
  void startOn(Cache disk) throws InterruptedException {
    try (Transport transport = new Transport(node, null, 1)) {
      KeeperLog.open(transport, new LogKey(node), endpoints, disk, this).close();
    }
  }

  @Override
  public void onSaved(long ticket, byte[] watermark) {
    throw new AssertionError("nothing is appended");
  }

  @Override
  public void onFenced() {
    throw new AssertionError("one copy runs at a time");
  }

  @Override
  public void close() throws IOException {
    for (KeeperServer server : servers) {
      server.close();
    }
  }
}
