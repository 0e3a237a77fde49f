package org.keelrow.keeper.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts the data folder of a keeper of 0.6.0 or earlier. Nothing else knows their formats. Every
 * step can be repeated, and the folder is marked as converted only after the last.
 */
public record OldFolder(Path data, Limits limits) {
  private static final Logger LOG = LoggerFactory.getLogger(OldFolder.class);

  private static final String CONVERTED = "records/format-4";

  public static boolean isOld(Path data) {
    return Files.notExists(data.resolve(CONVERTED))
        && !Files.notExists(data.resolve("records/CURRENT"));
  }

  /** A new folder is only marked. */
  public void convert() throws IOException {
    if (isOld(data)) {
      LOG.info("Converting {} to the present format, which is done once", data);
      for (Fingerprint node : convertRecords()) {
        // 0.6.0 marked each node that it had yet to catch up for, after it had set files aside.
        new HeldLogs(data).set(node, Files.notExists(data.resolve("mending/" + node)));
      }
    }
    if (Files.notExists(data.resolve(CONVERTED))) {
      PlainFiles.write(data.resolve(CONVERTED), new byte[0]);
    }
    for (String marks : List.of("mending", "served")) {
      if (Files.exists(data.resolve(marks))) {
        PlainFiles.deleteTree(data.resolve(marks));
      }
    }
  }

  /** Returns the nodes that the folder has a log of. A recent one has no checkpoint yet. */
  private Set<Fingerprint> convertRecords() throws IOException {
    Set<Fingerprint> nodes = new HashSet<>();
    try (Database database = new Database(data.resolve("records"), limits);
        AppendLog log = new AppendLog(data.resolve("log"), limits)) {
      database.convertOldLayouts();
      List<Checkpoint> checkpoints = database.checkpoints(OldFolder::anyCheckpoint);
      database.commit(checkpoints, List.of());
      checkpoints.forEach(checkpoint -> nodes.add(checkpoint.node()));
      log.replay(
          0,
          (record, _) -> {
            if (Change.decode(record) instanceof Change.Installed first) {
              nodes.add(first.node());
            }
          });
    }
    return nodes;
  }

  private static Checkpoint anyCheckpoint(byte[] value) {
    return new In(value).u8() == Checkpoint.FORMAT
        ? Checkpoint.decode(value)
        : In.decode(value, OldFolder::oldCheckpoint);
  }

  private static Checkpoint oldCheckpoint(In in) {
    int format = in.u8();
    Malformed.unless(format == 1 || format == 2, "a checkpoint of another release");
    if (format == 2) {
      Packet.readPosition(in); // Where the log was fenced.
    }
    boolean asCopied = format == 2 && in.flag();
    Fingerprint node = Packet.readNode(in);
    long address = in.count();
    int space = in.id();
    long epoch = in.count();
    return new Checkpoint(
        node,
        address,
        space,
        asCopied,
        Packet.readPosition(in),
        Membership.NONE,
        in.list(Integer.MAX_VALUE, Packet::readEntry),
        Packet.readProof(in, epoch));
  }
}
