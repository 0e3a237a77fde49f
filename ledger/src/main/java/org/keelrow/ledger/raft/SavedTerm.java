package org.keelrow.ledger.raft;

import java.io.IOException;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * Ratis runs on after it has failed to write its term, so this writes it or finds the disk bad.
 *
 * <p>An election writes the term under no lock that another thread can take, and of two writes at
 * once, one fails. So neither a term that is behind nor one failed write shows a bad disk. Only a
 * saved term that stands still does.
 */
final class SavedTerm {
  private static final int LOOKS_BEFORE_WRITING = 2;
  private static final int LOOKS_BEFORE_FAILING = 4;

  private final RaftStorageMetadataFile file;
  private final RaftPeerId self;
  private long lastSaved = -1;
  private int looksBehind;

  SavedTerm(RaftStorageMetadataFile file, RaftPeerId self) {
    this.file = file;
    this.self = self;
  }

  /**
   * Returns whether it wrote the term. The caller holds the lock under which Ratis votes for
   * others.
   */
  boolean keepUpWith(long term) throws IOException {
    long saved = file.getMetadata().getTerm();
    looksBehind = saved < term && saved == lastSaved ? looksBehind + 1 : 0;
    lastSaved = saved;
    if (looksBehind < LOOKS_BEFORE_WRITING) {
      return false;
    }
    try {
      // An election may have cast this vote, and a vote that was never cast elects nobody.
      file.persist(RaftStorageMetadata.valueOf(term, self));
      return true;
    } catch (IOException e) {
      if (looksBehind >= LOOKS_BEFORE_FAILING) {
        throw e;
      }
      return false;
    }
  }
}
