package org.keelrow.keeper.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.RecordCipher;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/** Sends a keeper a sealed copy of the node's own records, which must not change meanwhile. */
final class Refill {
  private static final int PART_BYTES = 512 << 10;

  private final Source keeper;
  private final Watermark state;
  private final RecordCipher cipher;
  private final List<Write> part = new ArrayList<>();
  private long partBytes;
  private int parts;
  private @Nullable IOException failure;

  Refill(LogKey key, Source keeper, Watermark state) {
    this.keeper = keeper;
    this.state = state;
    this.cipher = key.cipher();
    part.add(key.notary().copy(state.position(), state.members(), state.origin(), state.digest()));
  }

  void send(Store records) throws IOException {
    records.scan(new byte[0], new byte[0], this::add);
    if (failure == null) {
      push(true);
    }
    if (failure != null) {
      throw failure;
    }
  }

  private boolean add(byte[] key, byte[] value) {
    part.add(cipher.seal(new Write(key, value)));
    partBytes += key.length + value.length + RecordCipher.OVERHEAD;
    if (partBytes >= PART_BYTES) {
      push(false);
    }
    return failure == null;
  }

  private void push(boolean last) {
    try {
      keeper.push(new Copy(state.position(), parts++, last, Writes.encode(part)));
    } catch (IOException e) {
      failure = e;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      failure = new IOException("it is no longer needed", e);
    }
    part.clear();
    partBytes = 0;
  }
}
