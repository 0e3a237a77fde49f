package org.keelrow.protocol.party.contract;

import java.util.List;
import java.util.stream.Stream;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.party.core.Stored;

/** The events of steps whose versions are complete and do not count yet (rule 3), in order. */
final class UntoldSteps extends Stored.Part {
  /**
   * One step's event.
   *
   * @param before the rules' state before the step, or a trade's operation, or empty. An event that
   *     has one has no text, so the two are stored in one place.
   * @param ifUndone whether it is the failure of an ask that the version has, and so is told only
   *     if a freeze kills the version. Its text then says only what was asked.
   * @param signedAt the block that the step belongs to, or 0 if that is not kept
   */
  record Untold(
      long version,
      Event.Kind kind,
      long amount,
      String text,
      Blob before,
      boolean ifUndone,
      long signedAt)
      implements Writable {
    /** Stands before the kind, and is none. */
    private static final int DATED = 255;

    Untold {
      Malformed.unless(
          changesTheState(kind) ? text.isEmpty() : before.size() == 0, "it could not be stored");
      Malformed.unless(!ifUndone || kind == Event.Kind.ASK_FAILED, "only an ask can be undone");
    }

    Untold(long version, Event.Kind kind, long amount, String text, Blob before) {
      this(version, kind, amount, text, before, false, 0);
    }

    Untold(long version, Event.Kind kind, long amount, String text) {
      this(version, kind, amount, text, Blob.EMPTY);
    }

    Untold signedAt(long height) {
      return new Untold(version, kind, amount, text, before, ifUndone, height);
    }

    static Untold read(In in) {
      long version = in.count();
      boolean isDated = in.skips(DATED);
      long signedAt = isDated ? in.count() : 0;
      Malformed.unless(isDated == (signedAt > 0), "a step's block is 0");
      Event.Kind kind = in.choice(Event.Kind.values());
      long amount = in.signed();
      boolean ifUndone = kind == Event.Kind.ASK_FAILED && in.flag();
      return changesTheState(kind)
          ? new Untold(
              version, kind, amount, "", Blob.read(in, ContractVersion.MAX_STATE), false, signedAt)
          : new Untold(
              version, kind, amount, in.text(Event.MAX_TEXT), Blob.EMPTY, ifUndone, signedAt);
    }

    @Override
    public void write(Out out) {
      out.count(version);
      if (signedAt > 0) {
        out.u8(DATED).count(signedAt);
      }
      out.choice(kind).signed(amount);
      if (kind == Event.Kind.ASK_FAILED) {
        out.flag(ifUndone);
      }
      if (changesTheState(kind)) {
        out.put(before);
      } else {
        out.text(text);
      }
    }

    private static boolean changesTheState(Event.Kind kind) {
      return kind == Event.Kind.CONTRACT_UPDATED
          || kind == Event.Kind.CONTRACT_MOVED
          || kind == Event.Kind.TRADED;
    }
  }

  private List<Untold> all;

  UntoldSteps(List<Untold> all) {
    this.all = List.copyOf(all);
  }

  List<Untold> all() {
    return all;
  }

  /**
   * Whether an ask's outcome waits for one of them.
   *
   * @param version the one that has its step, or -1 if it has failed
   */
  boolean decide(long ask, long version) {
    return all.stream()
        .anyMatch(
            untold ->
                untold.kind == Event.Kind.ASK_FAILED
                    ? untold.amount == ask
                    : untold.version == version
                        || (version < 0 && untold.kind == Event.Kind.CONTRACT_FAILED));
  }

  /** Whether the open is among them, in a higher version than this. */
  boolean opensAfter(long version) {
    return all.stream()
        .anyMatch(untold -> untold.kind == Event.Kind.CONTRACT_OPENED && untold.version > version);
  }

  void add(List<Untold> more) {
    if (!more.isEmpty()) {
      all = Stream.concat(all.stream(), more.stream()).toList();
      save();
    }
  }

  void dropFirst(int count) {
    if (count > 0) {
      all = List.copyOf(all.subList(count, all.size()));
      save();
    }
  }
}
