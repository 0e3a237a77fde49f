package org.keelrow.node;

import java.time.Duration;
import org.keelrow.net.Scrape;

/** What a node has measured of itself and its peers. Any thread may ask, and nothing blocks. */
public interface Vitals {
  /** How long its oldest unsaved write has waited. */
  Duration unsavedFor();

  /** Pings another party's node for a hosted party, unless it has just done so. */
  void ping(int account, int other);

  /** For how long a party's node has answered no ping. Zero if none is out. */
  Duration silenceOf(int other);

  void addTo(Scrape scrape);
}
