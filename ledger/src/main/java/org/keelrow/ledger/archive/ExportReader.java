package org.keelrow.ledger.archive;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.ledger.history.Attestation;
import org.keelrow.ledger.history.Attestor;
import org.keelrow.ledger.wire.ArchiveQuery;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;

/**
 * Answers an export's questions. It refuses with {@code OVERLOADED} where another replica may do
 * better, so that the client asks that one.
 *
 * @param tip how far this replica's history is agreed
 */
record ExportReader(
    Recording.Tip tip, StreamFiles stream, StateFiles states, Copies copies, Retention retention) {

  Writable answer(ArchiveQuery query, Attestor signer) {
    try {
      return switch (query) {
        case ArchiveQuery.StateBefore(long height) -> height == 0 ? oldest() : stateBefore(height);
        case ArchiveQuery.StateRecords(long segment, Hash state, long offset) -> {
          requireState(segment, state);
          List<Blob> records = states.read(segment, offset, offset + Copies.PAGE_BYTES);
          Refusal.OVERLOADED.unless(!records.isEmpty(), "this replica's copy is damaged");
          yield out -> out.list(records).count(offset + RecordFrames.size(records));
        }
        case ArchiveQuery.Finished _ ->
            throw new IllegalArgumentException("the cold store has those");
        case ArchiveQuery.Steps(long offset) -> steps(offset);
        case ArchiveQuery.Attest(long segment, Hash state, long height) -> {
          Refusal.INVALID.unless(
              requireState(segment, state).height() < height, "that block is before the state");
          Hash block = hashOf(height);
          Attestation signed = signer.sign(height, block, state);
          yield out -> out.put(block).put(signed);
        }
      };
    } catch (Copies.Missing missing) {
      Refusal code = missing.everywhere ? Refusal.NOT_FOUND : Refusal.NOT_READY;
      throw code.because(String.valueOf(missing.getMessage()));
    }
  }

  private SavedState oldest() {
    SavedState first = retention.first();
    if (first == null) {
      throw Refusal.OVERLOADED.because("this replica does not know yet where the archive begins");
    }
    return first;
  }

  private SavedState stateBefore(long height) {
    SavedState found = oldest();
    Refusal.NOT_FOUND.unless(
        found.height() < height, "the archive begins at block " + (found.height() + 1));
    for (long low = found.segment(), high = stream.segmentOf(tip.length()); low < high; ) {
      long middle = Math.ceilDiv(low + high, 2);
      SavedState state = states.lastUpTo(middle);
      if (state != null && state.height() >= height) {
        high = state.segment() - 1;
      } else {
        low = middle;
        found = state != null && state.height() > found.height() ? state : found;
      }
    }
    return found;
  }

  private SavedState requireState(long segment, Hash hash) {
    SavedState state = states.in(segment);
    if (state == null || !state.hash().equals(hash)) {
      throw Refusal.OVERLOADED.because("this replica does not have that state");
    }
    return state;
  }

  private Writable steps(long offset) throws Copies.Missing {
    Refusal.OVERLOADED.unless(offset < tip.length(), "this replica has not come so far");
    List<Blob> records = copies.read(offset, Copies.PAGE_BYTES);
    List<Blob> steps = new ArrayList<>();
    for (Blob record : records) {
      switch (In.decode(record.bytes(), Archived::read)) {
        case Archived.Input input -> steps.add(input.step());
        case Archived.BlockEnd end -> steps.add(new Blob(end.step().encode()));
        case Archived.Posted _ -> {}
      }
    }
    long next = offset + RecordFrames.size(records);
    return out -> out.list(steps).count(next);
  }

  /**
   * Goes back from the last block by the skip list. A client's own offset would not do, since a
   * transaction can hold bytes that look like a record.
   */
  private Hash hashOf(long height) throws Copies.Missing {
    Refusal.OVERLOADED.unless(height <= tip.block().height(), "this replica has not come so far");
    long offset = tip.block().offset();
    while (true) {
      var end =
          (Archived.BlockEnd) In.decode(copies.read(offset, 1).getFirst().bytes(), Archived::read);
      long ahead = end.step().height() - height;
      if (ahead == 0) {
        return end.step().hash();
      }
      int power = Long.numberOfTrailingZeros(Long.highestOneBit(ahead));
      offset -= end.back().get(Math.min(power, end.back().size() - 1));
    }
  }
}
