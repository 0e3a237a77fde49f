import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * The losing side of keeper-log.md: the keepers as one Ratis group. Eight nodes each send 23
 * records every 3 ms, which is 60,000 a second. All runs in one JVM, with no TLS and no RocksDB.
 * Takes an empty folder; needs ratis-server, ratis-grpc and ratis-metrics-default.
 */
public final class RatisKeepers {
  private static final int NODES = 8;
  private static final Message GROUP = Message.valueOf(ByteString.copyFrom(new byte[23 * 393]));

  public static void main(String[] args) throws Exception {
    List<RaftPeer> peers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      try (ServerSocket free = new ServerSocket(0)) {
        String address = "127.0.0.1:" + free.getLocalPort();
        peers.add(RaftPeer.newBuilder().setId("k" + i).setAddress(address).build());
      }
    }
    RaftGroup group = RaftGroup.valueOf(RaftGroupId.randomId(), peers);
    List<RaftServer> servers = new ArrayList<>();
    for (RaftPeer peer : peers) {
      servers.add(start(group, peer, Path.of(args[0], peer.getId().toString())));
    }
    List<RaftClient> nodes = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      nodes.add(
          RaftClient.newBuilder().setProperties(new RaftProperties()).setRaftGroup(group).build());
      nodes.getLast().async().send(GROUP).join();
    }
    run("warm-up", nodes, 10);
    run("steady", nodes, 10);
    for (RaftServer server : servers) {
      if (server.getDivision(group.getGroupId()).getInfo().isLeader()) {
        server.close();
        break;
      }
    }
    run("leader closed", nodes, 5);
    System.exit(0);
  }

  private static RaftServer start(RaftGroup group, RaftPeer peer, Path folder) throws Exception {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(folder.toFile()));
    GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
    GrpcConfigKeys.Server.setPort(properties, Integer.parseInt(peer.getAddress().split(":")[1]));
    BaseStateMachine nothing =
        new BaseStateMachine() {
          @Override
          public CompletableFuture<Message> applyTransaction(TransactionContext context) {
            updateLastAppliedTermIndex(
                context.getLogEntry().getTerm(), context.getLogEntry().getIndex());
            return CompletableFuture.completedFuture(Message.EMPTY);
          }
        };
    RaftServer server =
        RaftServer.newBuilder()
            .setGroup(group)
            .setServerId(peer.getId())
            .setProperties(properties)
            .setStateMachine(nothing)
            .build();
    server.start();
    return server;
  }

  private static void run(String name, List<RaftClient> nodes, int seconds) {
    List<CompletableFuture<Long>> saves = new ArrayList<>();
    long gap = 3_000_000 / NODES;
    long cpu = cpuNanos();
    long began = System.nanoTime();
    for (int i = 0; i * gap < seconds * 1_000_000_000L; i++) {
      long due = began + i * gap;
      LockSupport.parkNanos(due - System.nanoTime());
      saves.add(nodes.get(i % NODES).async().send(GROUP).thenApply(_ -> System.nanoTime() - due));
    }
    List<Long> nanos = new ArrayList<>(saves.stream().map(CompletableFuture::join).toList());
    double cores = (cpuNanos() - cpu) / (double) (System.nanoTime() - began);
    Collections.sort(nanos);
    System.out.printf(
        "%s: %.2f cores, one save p50 %.1f p99 %.1f max %.1f ms%n",
        name,
        cores,
        nanos.get(nanos.size() / 2) / 1e6,
        nanos.get(nanos.size() * 99 / 100) / 1e6,
        nanos.getLast() / 1e6);
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
