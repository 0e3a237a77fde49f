package org.keelrow.node.api.blotter;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Labels;

/** The contracts of some blotter rows, also those that were opened by hand under their ids. */
final class RowContracts {
  private final ListMultimap<String, ContractView> byId = ArrayListMultimap.create();
  private final Map<String, Hash> rivals = new HashMap<>();

  /** Reads the party's whole book, and shows each contract to the onlooker too. */
  RowContracts(Views views, Iterable<TradeNote> notes, Consumer<ContractView> onlooker) {
    ListMultimap<String, TradeNote> rows = ArrayListMultimap.create();
    notes.forEach(note -> rows.put(Labels.key(note.id()), note));
    views.contracts(
        Hash.ZERO,
        view -> {
          onlooker.accept(view);
          rows.get(Labels.key(view.reference())).forEach(note -> add(note, view));
          return true;
        });
  }

  List<ContractView> of(TradeNote note) {
    return byId.get(note.id());
  }

  /** Whether the row's trade has opened, and has not been settled. */
  boolean isRunning(TradeNote note) {
    return of(note).stream().anyMatch(view -> view.isOpened() && view.phase().holdsReference());
  }

  /** A contract with another counterparty that holds the row's id, so that the row cannot open. */
  @Nullable Hash rivalOf(TradeNote note) {
    return rivals.get(note.id());
  }

  /**
   * Failed offers pile up, and of those only the row's own and each side's latest tell anything.
   */
  private void add(TradeNote note, ContractView view) {
    if (!view.address().equals(note.contract())
        && view.terms().account(view.side().other()) != note.trade().peer()) {
      if (view.phase().holdsReference()) {
        rivals.put(note.id(), view.address());
      }
      return;
    }
    List<ContractView> found = byId.get(note.id());
    if (isPast(note, view)) {
      for (int i = 0; i < found.size(); i++) {
        ContractView other = found.get(i);
        if (isPast(note, other) && other.side() == view.side()) {
          found.set(i, view.progressedAt() > other.progressedAt() ? view : other);
          return;
        }
      }
    }
    found.add(view);
  }

  private static boolean isPast(TradeNote note, ContractView view) {
    return view.phase() == ContractView.Phase.FAILED && !view.address().equals(note.contract());
  }
}
