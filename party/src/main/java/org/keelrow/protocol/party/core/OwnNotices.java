package org.keelrow.protocol.party.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.store.Notices;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * The notices that a party has left with its keepers, in this run or an earlier one. Only the
 * keepers that a notice names may send it, so all are signed again when those change.
 */
public final class OwnNotices {
  private final Setup setup;
  private final Margins margins;
  private final Consumer<Write> writes;
  private final Map<Hash, List<Item.Notice>> bySubject = new LinkedHashMap<>();

  /** The keepers that all of them name, or none if that is not known. */
  private List<Hash> named = List.of();

  OwnNotices(Setup setup, Consumer<Write> writes) {
    this.setup = setup;
    this.margins = new Margins(setup.network().params());
    this.writes = writes;
    byte[] prefix = Records.prefix(setup.account(), Records.Kind.NOTICES);
    setup
        .store()
        .scan(
            prefix,
            prefix,
            (key, value) -> {
              bySubject.put(Records.address(key), Notices.itemsIn(value));
              return true;
            });
  }

  /** Their contracts and leases. */
  public Set<Hash> subjects() {
    return bySubject.keySet();
  }

  /** For a notice that stands in for what this party would do at a height, if it were running. */
  public Item.Notice.Due dueAfter(long ownTurn) {
    return new Item.Notice.Due(margins.noticeDue(ownTurn), setup.keepers().get());
  }

  /** Signs these, and saves them where keepers can read them, in place of the subject's others. */
  public void leave(Hash subject, List<Item.Notice> notices) {
    if (notices.isEmpty()) {
      if (bySubject.remove(subject) != null) {
        save(subject, notices);
      }
    } else if (setup.directory().edition().hasNotices()
        && !notices.equals(bySubject.put(subject, notices))) {
      save(subject, notices);
      named = Notices.name(notices, named) ? named : List.of();
    }
  }

  public boolean mayNameFormerKeepers() {
    return !bySubject.isEmpty() && !named.equals(setup.keepers().get());
  }

  public void nameTodaysKeepers() {
    List<Hash> keepers = bySubject.isEmpty() ? List.of() : setup.keepers().get();
    if (keepers.isEmpty() || keepers.equals(named)) {
      return;
    }
    named = keepers;
    for (Hash subject : List.copyOf(bySubject.keySet())) {
      List<Item.Notice> notices = bySubject.getOrDefault(subject, List.of());
      if (!Notices.name(notices, keepers)) {
        leave(subject, notices.stream().map(one -> naming(one, keepers)).toList());
      }
    }
  }

  private static Item.Notice naming(Item.Notice notice, List<Hash> keepers) {
    var due = new Item.Notice.Due(notice.due().height(), keepers);
    return switch (notice) {
      case Item.ContractNotice(var terms, var version, long awaited, _) ->
          new Item.ContractNotice(terms, version, awaited, due);
      case Item.LeaseNotice(var terms, long leftBy, _) -> new Item.LeaseNotice(terms, leftBy, due);
    };
  }

  private void save(Hash subject, List<Item.Notice> notices) {
    writes.accept(
        Notices.write(setup.account(), subject, notices.stream().map(this::sign).toList()));
  }

  private Tx sign(Item.Notice notice) {
    long expiry = notice.due().height() + margins.noticeLife();
    return Tx.sign(setup.network().id(), setup.account(), setup.signer(), expiry, List.of(notice));
  }
}
