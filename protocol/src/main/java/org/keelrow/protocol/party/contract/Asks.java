package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.party.core.Stored;

/** What either end of a contract has asked for. Granted asks are in the order of their grants. */
final class Asks extends Stored.Part {
  private List<Ask> all;

  Asks(List<Ask> all) {
    this.all = List.copyOf(all);
  }

  /** The list does not change, so its asks may be ended while it is read. */
  List<Ask> all() {
    return all;
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  @Nullable Ask get(StepId id) {
    for (Ask ask : all) {
      if (StepId.of(ask.step()).equals(id)) {
        return ask;
      }
    }
    return null;
  }

  /** Puts the ask last, in place of any with its id. */
  void put(Ask ask) {
    List<Ask> next = without(StepId.of(ask.step()));
    next.add(ask);
    all = List.copyOf(next);
    changed();
  }

  /** Says whether there was such an ask. */
  boolean remove(StepId id) {
    if (get(id) == null) {
      return false;
    }
    all = List.copyOf(without(id));
    changed();
    return true;
  }

  /** Drops a rejected ask that has expired, which leaves nothing to do. */
  void forget(Ask rejected) {
    all = List.copyOf(without(StepId.of(rejected.step())));
    save();
  }

  private List<Ask> without(StepId id) {
    List<Ask> rest = new ArrayList<>(all);
    rest.removeIf(ask -> StepId.of(ask.step()).equals(id));
    return rest;
  }
}
