package org.keelrow.ledger.cold;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.keelrow.ledger.raft.Reads;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.ColdStore;

/** The segments' files, named by their hashes. Every read but that of a piece is checked. */
record SegmentFiles(Path folder) {
  Path path(Hash segment) {
    return folder.resolve(segment + ".segment");
  }

  boolean has(Hash segment) {
    return Files.exists(path(segment));
  }

  /** Returns once the file and its name are on disk. One thread at a time may write. */
  void write(Hash segment, byte[] bytes) throws IOException {
    Path draft = PlainFiles.createFolder(folder).resolve("draft");
    try (var out = new FileOutputStream(draft.toFile())) {
      out.write(bytes);
      out.getFD().sync();
    }
    Files.move(draft, path(segment), StandardCopyOption.ATOMIC_MOVE);
    PlainFiles.syncFolder(folder);
  }

  byte[] readWhole(Hash segment, Reads reads) throws IOException {
    try (InputStream in = reads.open(path(segment))) {
      byte[] bytes = in.readAllBytes();
      if (!Hash.of(bytes).equals(segment)) {
        throw new IOException("it does not match its hash");
      }
      return bytes;
    }
  }

  /** A row's checksum would also fit in another segment, so each must be what the index says. */
  List<ColdStore.Row> readRows(Hash segment, Predicate<ColdStore.Row> expected, int... offsets)
      throws IOException {
    List<ColdStore.Row> rows = new ArrayList<>();
    try (var file = new FileInputStream(path(segment).toFile())) {
      for (int offset : offsets) {
        file.getChannel().position(offset);
        rows.add(Segment.readRow(new BufferedInputStream(file, 512), offset));
      }
    }
    if (!rows.stream().allMatch(expected)) {
      throw new IOException("it holds other rows than it did");
    }
    return rows;
  }

  byte[] readPiece(Hash segment, int offset, int most) throws IOException {
    try (InputStream in = Files.newInputStream(path(segment))) {
      in.skipNBytes(offset);
      return in.readNBytes(most);
    }
  }
}
