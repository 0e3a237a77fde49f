package org.keelrow.keeper;

import java.io.IOException;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.disk.OldFolder;
import org.keelrow.net.ProcessConfig;

/** Does for a stopped keeper what its first start on this release would do. */
public final class KeeperUpgrade {
  private KeeperUpgrade() {}

  /** It needs no other process, and can be interrupted and repeated. */
  public static void convert(ProcessConfig config) throws IOException {
    DamagedFiles damaged = new DamagedFiles(config.data());
    damaged.setAside();
    try {
      new OldFolder(config.data(), Limits.DEFAULT).convert();
    } catch (IOException | RuntimeException e) {
      if (!new Damage(config.data()).note(e)) {
        throw e;
      }
      damaged.setAside();
    }
  }
}
