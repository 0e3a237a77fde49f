package org.keelrow.keeper.disk;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.rocksdb.BloomFilter;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The losing side of keeper-disk.md: each round of saves is one synced RocksDB batch, with the
 * product's RocksDB options. It is only the write path, with no recovery, undo or catch-up. Run it
 * with KeeperBench -Dserver=org.keelrow.keeper.disk.SyncedRocksKeeper -DnoFaults=true.
 */
public final class SyncedRocksKeeper {
  private record Request(Connection from, Packet packet) {}

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    int self = Integer.parseInt(args[1]);
    RocksDB.loadLibrary();
    var productOptions = Database.class.getDeclaredMethod("options", BloomFilter.class);
    productOptions.setAccessible(true);
    Options options = (Options) productOptions.invoke(null, new BloomFilter(10));
    Path data = Files.createDirectories(folder.resolve("data" + self + "/records"));
    RocksDB db = RocksDB.open(options.setRecycleLogFileNum(4), data.toString());
    WriteOptions synced = new WriteOptions().setSync(true);
    WriteBatch batch = new WriteBatch();

    BlockingQueue<Request> queue = new LinkedBlockingQueue<>();
    new Transport(Identity.read(folder.resolve("keeper" + self + ".key")), null, 2)
        .listen(
            Address.parse(args[3 + self]),
            _ -> true,
            (from, frame) -> queue.add(new Request(from, Packet.decode(frame))));

    Map<Fingerprint, Replica> replicas = new HashMap<>();
    while (true) {
      List<Request> round = new ArrayList<>(List.of(queue.take()));
      long began = System.nanoTime();
      queue.drainTo(round);
      Map<Connection, Message> replies = new HashMap<>();
      for (Request request : round) {
        Replica replica =
            replicas.computeIfAbsent(request.from.peer(), node -> replica(node, batch));
        replies.put(
            request.from,
            switch (request.packet.message()) {
              case Message.Fence fence -> replica.onFence(fence);
              case Message.Append append -> replica.onAppend(append);
              default -> new Message.Copy(replica.head(), 0, true, new byte[0]);
            });
      }
      db.write(synced, batch);
      batch.clear();
      replies.forEach((to, reply) -> to.send(new Packet(to.peer(), reply).encode()));
      LockSupport.parkNanos(began + 1_000_000 - System.nanoTime());
    }
  }

  private static Replica replica(Fingerprint node, WriteBatch batch) {
    Replica.Storage storage =
        new Replica.Storage() {
          public void promise(long epoch) {}

          public void commit(Entry entry) {}

          public void append(Entry entry, long committed) {
            try {
              for (Writes writes = new Writes(entry.writes()); writes.next(); ) {
                byte[] key = writes.key();
                batch.put(
                    ByteBuffer.allocate(4 + key.length).putInt(node.hashCode()).put(key).array(),
                    writes.value());
              }
            } catch (RocksDBException e) {
              throw new IllegalStateException(e);
            }
          }
        };
    Replica replica = new Replica(1, Replica.Stored.EMPTY, storage);
    replica.onSummary(0, new Message.Summary(0, Position.START, Position.START));
    replica.onSummary(1, new Message.Summary(0, Position.START, Position.START));
    return replica;
  }
}
