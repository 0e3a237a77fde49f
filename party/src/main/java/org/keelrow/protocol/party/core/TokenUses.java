package org.keelrow.protocol.party.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * What each token has put at risk in the last day, by request. A deal's count is written in the
 * same batch as the deal.
 */
public final class TokenUses {
  private static final int MOST_DEALS = 50_000;
  private static final int MAX_TOKEN = 100;

  /**
   * @param sunk the part of the cents that it may cost even if it fails
   */
  private record Use(String token, long request, long height, long cents, long sunk) {
    static Use decode(byte[] key, byte[] value) {
      In id = new In(Records.id(key));
      In in = new In(value);
      Records.answer(in);
      return new Use(
          id.text(MAX_TOKEN), id.i64(), in.count(), in.count(), in.isDone() ? 0 : in.count());
    }
  }

  private record Total(int deals, long cents) {
    static final Total NONE = new Total(0, 0);
  }

  private final int account;
  private final Outbox outbox;

  /** Oldest first. */
  private final SequencedMap<Long, Use> byRequest = new LinkedHashMap<>();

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

  /** The same for one request. */
  public static long saved(Store store, int account, String token, long request) {
    byte[] key = key(account, token, request);
    byte[] value = store.get(key);
    return value == null ? 0 : Use.decode(key, value).cents;
  }

  /**
   * Makes a deal and counts it, or refuses it if it would pass the limit.
   *
   * @param request one of which no earlier try is under way or done
   * @param deal nothing is counted if it throws
   */
  public void spend(MachineContext c, TokenLimit limit, long request, long cents, Runnable deal) {
    giveBack(request);
    requireRoom(c, limit, cents);
    deal.run();
    save(new Use(limit.token(), request, c.height(), cents, 0));
  }

  /** Refuses a deal that would pass the limit, and counts nothing. */
  public void requireRoom(MachineContext c, TokenLimit limit, long cents) {
    while (!byRequest.isEmpty()
        && !counts(byRequest.firstEntry().getValue(), c.height(), c.params)) {
      giveBack(byRequest.firstEntry().getKey());
    }
    Total used = totals.getOrDefault(limit.token(), Total.NONE);
    if (cents > Math.max(0, limit.cents() - used.cents)) {
      throw Refusal.FORBIDDEN.because(
          ("this puts %s at risk, and the token has %s of its daily limit left;"
                  + " the operator raises that with 'keelrow token update'")
              .formatted(
                  Amounts.dollars(cents),
                  Amounts.dollars(Math.max(0, limit.cents() - used.cents))));
    }
    Refusal.FORBIDDEN.unless(
        used.deals < MOST_DEALS, "a trading token makes at most 50,000 deals in 24 hours");
  }

  /** Notes that a request may now cost this much even if it fails. */
  public void sink(long request, long cents) {
    Use use = byRequest.get(request);
    if (use != null && use.sunk < Math.min(cents, use.cents)) {
      save(new Use(use.token, request, use.height, use.cents, Math.min(cents, use.cents)));
    }
  }

  /** Only what a failed request has sunk goes on counting, and apart from any later try. */
  void fail(long request, long height) {
    Use use = byRequest.get(request);
    giveBack(request);
    if (use != null && use.sunk > 0) {
      long id =
          Requests.idOf("failed deal", out -> out.i64(request).count(use.height).count(height));
      save(new Use(use.token, id, height, use.sunk, 0));
    }
  }

  private void save(Use use) {
    hold(use);
    byte[] value = Records.begin(null).count(use.height).count(use.cents).count(use.sunk).toBytes();
    outbox.write(new Write(key(account, use.token, use.request), value));
  }

  /** Stops counting a request. */
  private void giveBack(long request) {
    Use use = byRequest.remove(request);
    if (use != null) {
      add(use.token, -1, -use.cents);
      outbox.write(new Write(key(account, use.token, request), null));
    }
  }

  private void hold(Use use) {
    Use before = byRequest.put(use.request, use);
    if (before != null) {
      add(before.token, -1, -before.cents);
    }
    add(use.token, 1, use.cents);
  }

  private void add(String token, int deals, long cents) {
    Total before = totals.getOrDefault(token, Total.NONE);
    totals.put(token, new Total(before.deals + deals, before.cents + cents));
    totals.remove(token, Total.NONE);
  }

  private static boolean counts(Use use, long height, Params params) {
    return height - use.height <= Math.ceilDiv(Duration.ofDays(1).toMillis(), params.blockMs());
  }

  private static byte[] key(int account, String token, long request) {
    byte[] id = new Out().text(token).i64(request).toBytes();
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
