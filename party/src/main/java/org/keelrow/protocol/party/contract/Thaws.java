package org.keelrow.protocol.party.contract;

import java.util.List;
import java.util.stream.Stream;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.party.core.Stored;

/** What an end remembers of the thaws that it has signed, and of those that took effect. */
final class Thaws extends Stored.Part implements Writable {
  /** The versions between these two, which this end held and a freeze left out. */
  private record Gap(long stood, long floor) implements Writable {
    @Override
    public void write(Out out) {
      out.count(stood).count(floor);
    }
  }

  private boolean barred;
  private long expiry;
  private long notBefore;
  private List<Gap> gaps;

  private Thaws(boolean barred, long expiry, long notBefore, List<Gap> gaps) {
    this.barred = barred;
    this.expiry = expiry;
    this.notBefore = notBefore;
    this.gaps = List.copyOf(gaps);
  }

  static Thaws none() {
    return new Thaws(false, 0, 0, List.of());
  }

  static Thaws read(In in) {
    return new Thaws(
        in.flag(),
        in.count(),
        in.count(),
        in.list(Integer.MAX_VALUE, i -> new Gap(i.count(), i.count())));
  }

  boolean isEmpty() {
    return !barred && expiry == 0 && notBefore == 0;
  }

  /** Whether its owner has chosen to settle alone. */
  boolean isBarred() {
    return barred;
  }

  /** The last height at which a thaw that this end has signed of this freeze can land, or 0. */
  long expiry() {
    return expiry;
  }

  /** The earliest height at which it signs another. */
  long notBefore() {
    return notBefore;
  }

  /** Whether a freeze left this version out, although the contract's number has passed it since. */
  boolean undid(long version) {
    return !gaps.isEmpty()
        && gaps.stream().anyMatch(gap -> gap.stood < version && version < gap.floor);
  }

  void bar() {
    barred = true;
    save();
  }

  void signed(Thaw thaw) {
    if (thaw.expiry() > expiry) {
      expiry = thaw.expiry();
      changed();
    }
  }

  /** The contract goes on from this floor, in place of the version that this end held. */
  void landed(ContractVersion floor, long held, long next) {
    if (held > floor.base()) {
      gaps =
          Stream.concat(gaps.stream(), Stream.of(new Gap(floor.base(), floor.number()))).toList();
    }
    expiry = 0;
    notBefore = next;
    save();
  }

  @Override
  public void write(Out out) {
    out.flag(barred).count(expiry).count(notBefore).list(gaps);
  }
}
