package org.keelrow.keeper.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;

/**
 * Which tables held the records, stored with each change of them. Tables never change and have
 * checksums, so a start that finds the same ones has the same records, and need not read them. See
 * journal/keeper-restarts.md.
 *
 * @param tables a hash of their names and sizes
 * @param sound the spaces whose records had matched their seal, and had lost nothing since
 */
record TableList(Hash tables, List<Integer> sound) implements Writable {
  static final int FORMAT = 1;

  static TableList of(RocksDB db, List<ColumnFamilyHandle> families, Set<Integer> sound) {
    String names =
        families.stream()
            .flatMap(family -> db.getColumnFamilyMetaData(family).levels().stream())
            .flatMap(level -> level.files().stream())
            .map(table -> table.fileName() + " " + table.size())
            .sorted()
            .collect(Collectors.joining("\n"));
    return new TableList(Hash.of(names.getBytes(UTF_8)), sound.stream().sorted().toList());
  }

  static TableList decode(byte[] value) {
    return In.decode(
        value,
        in -> new TableList(Hash.read(in.format(FORMAT)), in.list(Integer.MAX_VALUE, In::id)));
  }

  @Override
  public void write(Out out) {
    out.u8(FORMAT).put(tables).count(sound.size());
    sound.forEach(out::count);
  }
}
