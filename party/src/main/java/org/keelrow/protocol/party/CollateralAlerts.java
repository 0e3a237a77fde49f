package org.keelrow.protocol.party;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.PublishedPrices;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.contract.ContractRecord;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.rules.Leg;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Warns an end once when published prices have used over three quarters of either collateral. It
 * warns of that collateral again only after it has been back to half.
 *
 * <p>For each contract it holds the prices between which there is nothing to say, so a fixing reads
 * only the contracts that it takes outside those. A start finds them again, as part of the backlog.
 */
final class CollateralAlerts {
  private static final int WARNS_PAST = Leg.LOW;
  private static final int CLEARS_AT = 2;

  /** One leg's quiet prices, and those of the contract's others. */
  private record Quiet(PublishedPrices.Price price, long low, long high, @Nullable Quiet next) {
    boolean holds() {
      long now = price.now().orElse(low);
      return now >= low && now <= high && (next == null || next.holds());
    }
  }

  private final MachineContext c;
  private final RuleBook rules;
  private final Map<Hash, Quiet> watched = new Object2ObjectOpenHashMap<>(0);

  /** By contract, a bit for each side whose warning stands. A record holds the same. */
  private final Map<Hash, Integer> warned = new HashMap<>();

  private final SequencedSet<Hash> changed = new LinkedHashSet<>();
  private final SequencedSet<Hash> due = new LinkedHashSet<>();
  private int fixingsSeen;

  /** The key at which the first reading of all contracts goes on, while that lasts. */
  private byte @Nullable [] unread;

  CollateralAlerts(MachineContext c, RuleBook rules) {
    this.c = c;
    this.rules = rules;
  }

  void onBlock() {
    int fixings = c.directory.fixings().size();
    if (fixings != fixingsSeen) {
      unread = fixingsSeen == 0 ? Records.prefix(c.account, Records.Kind.CONTRACT) : unread;
      fixingsSeen = fixings;
      watched.forEach(
          (address, quiet) -> {
            if (!quiet.holds()) {
              due.add(address);
            }
          });
    }
    if (!changed.isEmpty()) {
      due.addAll(changed);
      changed.clear();
    }
  }

  /** Every step but a mark has an event once it is saved, and a mark changes no leg. */
  void onEvent(Event event) {
    if (fixingsSeen > 0) {
      switch (event.kind()) {
        case CONTRACT_OPENED, CONTRACT_UPDATED, CONTRACT_MOVED, CONTRACT_THAWED ->
            changed.add(event.subject());
        case CONTRACT_SETTLED, CONTRACT_ENDED -> forget(event.subject());
        default -> {}
      }
    }
  }

  boolean isDue() {
    return unread != null || !due.isEmpty();
  }

  void run(int most) {
    if (unread != null && due.isEmpty()) {
      List<Write> page =
          Records.page(c.saved, Records.prefix(c.account, Records.Kind.CONTRACT), unread, most + 1);
      byte[] next = page.size() > most ? page.removeLast().key() : null;
      page.forEach(record -> look(Records.address(record.key()), record.value()));
      unread = next;
    }
    for (int i = 0; i < most && !due.isEmpty(); i++) {
      Hash address = due.removeFirst();
      look(address, c.saved.get(Records.key(c.account, Records.Kind.CONTRACT, address)));
    }
  }

  private void look(Hash address, byte @Nullable [] record) {
    ContractView view =
        record == null ? null : ContractRecord.view(c.saved, c.account, address, record, _ -> null);
    List<Leg> legs = view == null ? List.of() : legsOf(view);
    if (view == null || legs.isEmpty()) {
      if (view == null || rules.has(view.terms().rules())) {
        forget(address);
      }
      return;
    }
    List<PublishedPrices.Price> prices =
        legs.stream().map(one -> c.directory.fixings().prices().of(one.source())).toList();
    long[] now = new long[legs.size()];
    Arrays.setAll(now, i -> prices.get(i).now().orElse(legs.get(i).price()));
    int before = warningsOf(address);
    int after = 0;
    for (Side end : Side.values()) {
      int quarters = lineFor(end, before);
      if (IntStream.range(0, now.length).anyMatch(i -> legs.get(i).isPast(end, quarters, now[i]))) {
        after |= 1 << end.ordinal();
        if (quarters == WARNS_PAST) {
          warn(
              view,
              end,
              IntStream.range(0, now.length).mapToLong(i -> legs.get(i).gainAt(now[i])).sum());
        }
      }
    }
    keep(address, before, after);
    Quiet quiet = null;
    for (int i = 0; i < now.length; i++) {
      quiet = quietAround(now[i], legs.get(i), prices.get(i), after, quiet);
    }
    watched.put(address, quiet);
  }

  private static Quiet quietAround(
      long now, Leg leg, PublishedPrices.Price price, int warnings, @Nullable Quiet next) {
    long low = Long.MIN_VALUE;
    long high = Long.MAX_VALUE;
    for (Side end : Side.values()) {
      // The line lies between this price and the next one up.
      long below = leg.priceAfter(end, lineFor(end, warnings)) - (leg.isLong(end) ? 1 : 0);
      if (now <= below) {
        high = Math.min(high, below);
      } else {
        low = Math.max(low, below + 1);
      }
    }
    return new Quiet(price, low, high, next);
  }

  private static int lineFor(Side end, int warnings) {
    return (warnings >> end.ordinal() & 1) == 1 ? CLEARS_AT : WARNS_PAST;
  }

  private List<Leg> legsOf(ContractView view) {
    String kind = view.terms().rules();
    boolean over =
        view.phase() == ContractView.Phase.ENDED || view.phase() == ContractView.Phase.FAILED;
    return over || !view.isOpened() || view.version().settled() || !rules.has(kind)
        ? List.of()
        : rules
            .inForce(kind, c.directory.edition())
            .legs(view.terms().params(), view.version().state());
  }

  private void warn(ContractView view, Side loser, long firstEndsGain) {
    int peer = view.side() == Side.FIRST ? view.terms().second() : view.terms().first();
    c.journal.note(
        Event.Kind.COLLATERAL_LOW,
        view.address(),
        view.side().pick(firstEndsGain, -firstEndsGain),
        "the publisher's values use over three quarters of "
            + (loser == view.side() ? "this end's collateral" : "the other end's collateral"),
        new Booking(view.address(), view.reference(), peer, 0, 0, null));
  }

  private void forget(Hash address) {
    keep(address, warningsOf(address), 0);
    watched.remove(address);
    changed.remove(address);
    due.remove(address);
  }

  private int warningsOf(Hash address) {
    byte[] record =
        unread == null || watched.containsKey(address) ? null : c.saved.get(keyOf(address));
    if (record == null) {
      return warned.getOrDefault(address, 0);
    }
    In in = new In(record);
    Records.answer(in);
    return in.id();
  }

  private void keep(Hash address, int before, int after) {
    warned.compute(address, (_, _) -> after == 0 ? null : after);
    if (after != before) {
      c.outbox.write(
          new Write(
              keyOf(address), after == 0 ? null : Records.begin(null).count(after).toBytes()));
    }
  }

  private byte[] keyOf(Hash address) {
    return Records.key(c.account, Records.Kind.WARNINGS, address);
  }
}
