package org.keelrow.node.store;

import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.net.Fingerprint;

/**
 * A running node's {@link LastSave}: the one on its disk, or in its place an operator's permission,
 * which stays in memory. On a disk that would come back with any old copy.
 */
public final class HeldNote implements AutoCloseable {
  private final LastSaveFile file;
  private @Nullable LastSave permission;

  HeldNote(Path data) {
    this.file = LastSaveFile.in(data);
  }

  /** It lasts until a note is written that is not final, or until null takes it back. */
  public synchronized void hold(@Nullable LastSave granted) {
    permission = granted;
  }

  public synchronized void holdUnlessAnotherIs(LastSave granted) {
    permission = permission == null ? granted : permission;
  }

  /** Changes the disk's note, and leaves any permission as it is. */
  public synchronized void amend(Fingerprint log, UnaryOperator<LastSave> change) {
    LastSave stored = LastSave.decode(log, file.read());
    LastSave changed = change.apply(stored);
    if (!changed.equals(stored)) {
      file.write(changed.encode());
    }
  }

  synchronized byte @Nullable [] read() {
    return permission == null ? file.read() : permission.encode();
  }

  synchronized void write(byte[] note) {
    if (permission != null && LastSave.decode(note) instanceof LastSave tried && tried.isFinal()) {
      amend(tried.log(), stored -> stored.afterAttemptWith(tried));
      permission = tried;
    } else {
      file.write(note);
      permission = null;
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
