package org.keelrow.keeper;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Cache;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Write;

/** A node's cache in memory. */
final class MapCache implements Cache {
  final Map<Blob, Blob> records = new HashMap<>();
  int fullCopies;
  private byte @Nullable [] watermark;

  MapCache copy() {
    MapCache copy = new MapCache();
    copy.records.putAll(records);
    copy.watermark = watermark;
    return copy;
  }

  @Override
  public byte @Nullable [] watermark() {
    return watermark;
  }

  @Override
  public void clear() {
    fullCopies++;
    records.clear();
    watermark = null;
  }

  @Override
  public void apply(List<Write> writes, byte @Nullable [] watermark) {
    for (Write write : writes) {
      if (write.value() == null) {
        records.remove(new Blob(write.key()));
      } else {
        records.put(new Blob(write.key()), new Blob(write.value()));
      }
    }
    if (watermark != null) {
      this.watermark = watermark;
    }
  }
}
