package org.keelrow.keeper.wire;

import java.io.IOException;
import java.util.List;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Position;

/** A keeper that a log is read from. Nothing that it sends has been checked. */
public interface Source {
  /** Takes each part of a full copy. */
  interface PartSink {
    void accept(byte[] writes) throws IOException, InterruptedException;
  }

  /** Returns the next entries, or the first part of a copy for {@link #readCopy}. */
  Message fetch(List<Position> after) throws IOException, InterruptedException;

  /** Passes on this first part of a copy, and all the others. */
  void readCopy(Copy first, PartSink sink) throws IOException, InterruptedException;
}
