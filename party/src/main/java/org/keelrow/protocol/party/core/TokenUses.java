package org.keelrow.protocol.party.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Domain;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * What each token has put at risk in the last day. A deal's count is written in the same batch as
 * the deal.
 *
 * <p>Clients choose their request ids, and can make two alike. So a count takes a place that is
 * free, and nothing is ever found by its place. Only the failure of the very step that it was made
 * for gives it back, and that step is named by a whole digest.
 */
public final class TokenUses {
  /** All that passes with no second approval is counted under this name, which no token has. */
  static final String ALONE = "";

  private static final int MOST_DEALS = 50_000;
  private static final int MAX_TOKEN = 100;

  /**
   * @param place its request's id, or else the next that was free
   * @param sunk the part of the cents that it may cost even if it fails
   * @param step see {@link #nameOf}; null if nothing can give it back
   */
  private record Use(
      String token, long place, long height, long cents, long sunk, @Nullable Hash step) {
    static Use decode(byte[] key, byte[] value) {
      In id = new In(Records.id(key));
      In in = new In(value);
      Records.answer(in);
      return new Use(
          id.text(MAX_TOKEN),
          id.i64(),
          in.count(),
          in.count(),
          in.isDone() ? 0 : in.count(),
          in.isDone() ? null : Hash.read(in));
    }
  }

  private record Total(int deals, long cents) {
    static final Total NONE = new Total(0, 0);
  }

  private final int account;
  private final Outbox outbox;

  /** Oldest first. */
  private final SequencedMap<Long, Use> byPlace = new LinkedHashMap<>();

  /** The counts of each step that is under way, by token. */
  private final Map<Hash, Map<String, Use>> byStep = new HashMap<>();

  /** What has passed alone for good, by the minute. So it needs no bound on deals. */
  private final Map<Long, Use> sums = new HashMap<>();

  private final Map<String, Total> totals = new HashMap<>();

  TokenUses(Store store, int account, Outbox outbox) {
    this.account = account;
    this.outbox = outbox;
    List<Use> saved = new ArrayList<>();
    scan(store, Records.prefix(account, Records.Kind.TOKEN_USE), saved::add);
    saved.sort(Comparator.comparingLong(Use::height));
    saved.forEach(this::hold);
  }

  /** How much of its limit a token has used at this height, by the saved records. */
  public static long saved(Store store, int account, String token, long height, Params params) {
    long[] cents = {0};
    scan(
        store,
        Records.key(account, Records.Kind.TOKEN_USE, new Out().text(token).toBytes()),
        use -> cents[0] += counts(use, height, params) ? use.cents : 0);
    return cents[0];
  }

  /** The same for one request, to be shown. */
  public static long saved(Store store, int account, String token, long request) {
    byte[] key = key(account, token, request);
    byte[] value = store.get(key);
    return value == null ? 0 : Use.decode(key, value).cents;
  }

  /** Names one of this end's steps. */
  public static Hash nameOf(Hash contract, long step) {
    return Domain.REQUEST.address(out -> out.signed(-1).text("step").put(contract).i64(step));
  }

  /**
   * Makes a deal and counts it, or refuses it if it would pass the limit.
   *
   * @param step the one that the deal begins, which must be neither under way nor done; or null. If
   *     a restart lost an earlier try of it, the two count once.
   * @param deal nothing is counted if it throws
   */
  public void spend(
      MachineContext c,
      TokenLimit limit,
      long request,
      @Nullable Hash step,
      long cents,
      Runnable deal) {
    requireRoom(c, limit, step, cents);
    deal.run();
    Use lost = countsOf(step).get(limit.token());
    if (lost != null) {
      giveBack(lost);
    }
    long place = request;
    while (byPlace.containsKey(place)) {
      place++;
    }
    long most = Math.max(cents, lost == null ? 0 : lost.cents);
    Use use = new Use(limit.token(), place, c.height(), most, lost == null ? 0 : lost.sunk, step);
    if (step == null) {
      saveForGood(c, use);
    } else {
      save(use);
    }
  }

  /** Refuses a deal that would pass the limit, and counts nothing. */
  public void requireRoom(MachineContext c, TokenLimit limit, @Nullable Hash step, long cents) {
    while (!byPlace.isEmpty() && !counts(byPlace.firstEntry().getValue(), c.height(), c.params)) {
      Use old = byPlace.firstEntry().getValue();
      sums.remove(minuteOf(old, c.params), old);
      giveBack(old);
    }
    Total used = totals.getOrDefault(limit.token(), Total.NONE);
    long counted = countsOf(step).get(limit.token()) instanceof Use lost ? lost.cents : 0;
    long left = Math.max(0, limit.cents() - used.cents + counted);
    if (cents > left) {
      throw Refusal.FORBIDDEN.because(
          ("this puts %s at risk, and the token has %s of its daily limit left;"
                  + " the operator raises that with 'keelrow token update'")
              .formatted(Amounts.dollars(cents), Amounts.dollars(left)));
    }
    Refusal.FORBIDDEN.unless(
        used.deals < MOST_DEALS || limit.token().equals(ALONE),
        "a trading token makes at most 50,000 deals in 24 hours");
  }

  /** Notes that a step may now cost this much even if it fails. */
  public void sink(Hash contract, long step, long cents) {
    for (Use use : countsOf(contract, step)) {
      long sunk = Math.min(cents, use.cents);
      if (use.sunk < sunk) {
        save(new Use(use.token, use.place, use.height, use.cents, sunk, use.step));
      }
    }
  }

  /** A step that is done counts for its whole day, whatever fails under its id later. */
  public void onDone(MachineContext c, Hash contract, long step) {
    for (Use use : countsOf(contract, step)) {
      saveForGood(c, new Use(use.token, use.place, use.height, use.cents, use.sunk, null));
    }
  }

  /** Only what a failed step has sunk goes on counting, and apart from any later try. */
  public void onFailed(MachineContext c, Hash contract, long step) {
    for (Use use : countsOf(contract, step)) {
      giveBack(use);
      if (use.sunk > 0) {
        saveForGood(c, new Use(use.token, use.place, c.height(), use.sunk, 0, null));
      }
    }
  }

  private List<Use> countsOf(Hash contract, long step) {
    return byStep.isEmpty() ? List.of() : List.copyOf(countsOf(nameOf(contract, step)).values());
  }

  private Map<String, Use> countsOf(@Nullable Hash step) {
    return byStep.getOrDefault(step, Map.of());
  }

  /** A sum counts until its latest part is a day old. */
  private void saveForGood(MachineContext c, Use use) {
    if (!use.token.equals(ALONE)) {
      save(use);
      return;
    }
    long minute = minuteOf(use, c.params);
    Use sum = use;
    if (sums.get(minute) instanceof Use earlier) {
      if (byPlace.get(use.place) instanceof Use underWay) {
        giveBack(underWay);
      }
      long height = Math.max(earlier.height, use.height);
      sum = new Use(ALONE, earlier.place, height, earlier.cents + use.cents, 0, null);
    }
    sums.put(minute, sum);
    save(sum);
  }

  private static long minuteOf(Use use, Params params) {
    return use.height * params.blockMs() / Duration.ofMinutes(1).toMillis();
  }

  private void save(Use use) {
    hold(use);
    Out value = Records.begin(null).count(use.height).count(use.cents).count(use.sunk);
    if (use.step != null) {
      value.put(use.step);
    }
    outbox.write(new Write(key(account, use.token, use.place), value.toBytes()));
  }

  private void giveBack(Use use) {
    byPlace.remove(use.place);
    release(use);
    outbox.write(new Write(key(account, use.token, use.place), null));
  }

  private void hold(Use use) {
    Use before = byPlace.put(use.place, use);
    if (before != null) {
      release(before);
    }
    add(use.token, 1, use.cents);
    if (use.step != null) {
      byStep.computeIfAbsent(use.step, _ -> new TreeMap<>()).put(use.token, use);
    }
  }

  private void release(Use use) {
    add(use.token, -1, -use.cents);
    if (use.step != null && byStep.get(use.step) instanceof Map<String, Use> counts) {
      counts.remove(use.token);
      byStep.remove(use.step, Map.of());
    }
  }

  private void add(String token, int deals, long cents) {
    Total before = totals.getOrDefault(token, Total.NONE);
    totals.put(token, new Total(before.deals + deals, before.cents + cents));
    totals.remove(token, Total.NONE);
  }

  private static boolean counts(Use use, long height, Params params) {
    return height - use.height <= Math.ceilDiv(Duration.ofDays(1).toMillis(), params.blockMs());
  }

  private static byte[] key(int account, String token, long place) {
    byte[] id = new Out().text(token).i64(place).toBytes();
    return Records.key(account, Records.Kind.TOKEN_USE, id);
  }

  private static void scan(Store store, byte[] prefix, Consumer<Use> visitor) {
    store.scan(
        prefix,
        prefix,
        (key, value) -> {
          visitor.accept(Use.decode(key, value));
          return true;
        });
  }
}
