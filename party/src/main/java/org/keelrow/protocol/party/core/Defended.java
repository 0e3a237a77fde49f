package org.keelrow.protocol.party.core;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.store.Unshown;

/**
 * The record of a channel, lease or contract, whose answer keepers can read.
 *
 * <p>A keeper may hoard a write that is never saved, so to show it a signature is to let that leave
 * (rule 1). A party that signs a version last therefore saves it {@link Unshown}, and shows it in a
 * later write. The version counts once that write is saved.
 */
public abstract class Defended extends Stored {
  /** Null while keepers are shown the answer itself. */
  private @Nullable Unshown unshown;

  /** The batch that saves the party's last signature on a version. */
  private transient long signedIn;

  /** No version up to this rank waits for a save. */
  private transient long savedRank;

  /** The best complete version with its signatures, which the party itself claims and answers. */
  public abstract @Nullable Answer answer();

  /** Rule 8: its answer, if an open window shows less, whoever opened that. */
  public final @Nullable Answer answerTo(@Nullable Status status) {
    return status != null
            && status.answerWindow() != null
            && answer() instanceof Answer answer
            && answer.addsTo(status)
        ? answer
        : null;
  }

  /** The rank of the highest complete version, even if only the ledger has its signatures. */
  public abstract long heldRank();

  /** Its usual form, which starts with its answer. */
  protected abstract byte[] encodeWhole();

  @Override
  public final byte[] encode() {
    return unshown == null ? encodeWhole() : unshown.before(encodeWhole());
  }

  /** For a record that has just been read. */
  public final void restore(@Nullable Unshown stored) {
    unshown = stored;
    savedRank = rankOnceSaved();
  }

  /** The best answer that keepers can read. */
  public final @Nullable Answer shownAnswer() {
    isAwaited |= unshown != null;
    return unshown == null ? answer() : unshown.shown();
  }

  /** Every signature on one of its versions is made here. */
  public final Signature sign(MachineContext c, Hash digest) {
    signedIn = c.batches.current();
    return c.sign(digest);
  }

  /** Rule 3: whether keepers can defend its newest complete version. */
  public final boolean isSaved() {
    return told(!awaitsShowing() && isBatchSaved(completedIn));
  }

  /** The same for a version that it held earlier. */
  public final boolean isSaved(long rank) {
    return told(rank <= savedRank);
  }

  /** Comes just before it holds a higher complete version. */
  protected final void completing() {
    if (isBatchSaved(signedIn)) {
      unshown = null;
    } else if (unshown == null || isBatchSaved(completedIn)) {
      unshown = new Unshown(answer());
    }
    completed();
  }

  @Override
  final boolean isPassing() {
    return awaitsShowing() || !isBatchSaved(signedIn);
  }

  @Override
  final boolean awaitsShowing() {
    return unshown != null;
  }

  /** Shows a version whose signatures are saved. */
  @Override
  final void beforeFlush(long batch) {
    if (unshown != null && !deleted && isBatchSaved(completedIn)) {
      unshown = null;
      completedIn = batch;
      save();
    }
  }

  @Override
  final long rankOnceSaved() {
    return unshown != null ? Unshown.rankOf(unshown.shown()) : heldRank();
  }

  @Override
  final void onSaved(long rank) {
    savedRank = rank;
  }

  private boolean told(boolean saved) {
    isAwaited |= !saved;
    return saved;
  }

  private boolean isBatchSaved(long batch) {
    return table == null || table.batches.isSaved(batch);
  }
}
