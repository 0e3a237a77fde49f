package org.keelrow.keeper.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * A node's local copy of its records, in clear. At every start the log brings it up to date, or
 * refills the keepers from it.
 *
 * <p>It need not sync unasked, but a crash may only lose its latest changes, never earlier ones.
 * While the node runs it must store only writes that are saved, and a watermark only with or after
 * the last write that the watermark covers.
 */
public interface Cache extends Store {
  /** The last watermark stored, or null if there is none. */
  byte @Nullable [] watermark();

  /** Where the watermark says that its log ends. */
  default Position end() {
    byte[] stored = watermark();
    return stored == null ? Position.START : Watermark.positionIn(stored);
  }

  /**
   * Whether the records pass a comparison with their watermark. One that can show that it has lost
   * no write since they last did may say so at once. It then compares them in the background.
   */
  default boolean passes(BiPredicate<Store, byte[]> comparison) {
    return comparison.test(this, Objects.requireNonNull(watermark()));
  }

  /** Who had the log, if the config has left them while this was empty. */
  default Membership formerKeepers() {
    return Membership.NONE;
  }

  /** Where a full copy may wait, on the same disk and as private as the records. */
  Path spareFile();

  /** A full copy that waits beside the records. Closing drops it, unless it has replaced them. */
  interface Staged extends AutoCloseable {
    void add(List<Write> writes) throws IOException;

    /**
     * @param beforeClearing is run once the copy is whole on disk, while the cache is as it was
     */
    void replaceCache(byte[] watermark, Runnable beforeClearing) throws IOException;

    @Override
    void close() throws IOException;
  }

  default Staged stage() throws IOException {
    return new Spool(this);
  }

  /** Removes the watermark and all records. A full copy follows. */
  void clear();

  /**
   * Does as {@link #clear}, but keeps the files for the operator, since they may be the last copy.
   *
   * @param damage what is wrong with them, or null if they are only being replaced
   */
  void setAside(@Nullable String damage);

  /** The last epoch that was noted, or 0. */
  long lastEpoch();

  /** Returns once a power cut cannot make it forget this epoch. */
  void noteEpoch(long epoch);

  /** The {@link LastSave} that is on disk now, or null. It outlasts the records. */
  byte @Nullable [] lastSave();

  /** Returns once a power cut cannot make it forget these few bytes. It need sync nothing else. */
  void noteLastSave(byte[] mark);

  /** Applies the writes in order, then stores the watermark if there is one. */
  void apply(List<Write> writes, byte @Nullable [] watermark);

  /** Returns once a power cut can no longer undo what was applied. */
  void sync();
}
