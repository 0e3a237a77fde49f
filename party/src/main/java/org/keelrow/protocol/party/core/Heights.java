package org.keelrow.protocol.party.core;

import java.util.OptionalLong;
import org.keelrow.protocol.codec.In;

/** Heights that may be absent. A record stores 0 for none. */
public final class Heights {
  private Heights() {}

  /** What happens at height 0 is dated 1, so that it reads the same after a restart. */
  public static OptionalLong of(long height) {
    return OptionalLong.of(Math.max(1, height));
  }

  public static OptionalLong read(In in) {
    long stored = in.count();
    return stored == 0 ? OptionalLong.empty() : OptionalLong.of(stored);
  }

  public static long stored(OptionalLong height) {
    return height.orElse(0);
  }
}
