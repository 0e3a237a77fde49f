package org.keelrow.protocol.chain;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.OptionalLong;
import java.util.WeakHashMap;
import org.keelrow.protocol.rules.Leg;

/** Works each source's price out once for each change of the fixings. Any thread may ask. */
public final class PublishedPrices {
  private record Known(int fixings, OptionalLong price) {}

  /** One source's price. It is forgotten once nobody holds it. */
  public final class Price {
    private final Leg.Source source;
    private volatile Known known = new Known(0, OptionalLong.empty());

    private Price(Leg.Source source) {
      this.source = source;
    }

    public OptionalLong now() {
      Known last = known;
      int size = fixings.size();
      if (last.fixings != size) {
        last = new Known(size, source.price(fixings));
        known = last;
      }
      return last.price;
    }
  }

  private final FixingBook fixings;
  private final Map<Leg.Source, WeakReference<Price>> prices = new WeakHashMap<>();

  PublishedPrices(FixingBook fixings) {
    this.fixings = fixings;
  }

  public synchronized Price of(Leg.Source source) {
    WeakReference<Price> held = prices.get(source);
    Price price = held == null ? null : held.get();
    if (price == null) {
      price = new Price(source);
      prices.remove(source); // The key must be the one that the price holds.
      prices.put(source, new WeakReference<>(price));
    }
    return price;
  }
}
