package org.keelrow.check.faults;

import java.time.Duration;

/** What befalls a network while its clients trade. All of it goes into the record. */
public interface Faults {
  /** Returns once the time is up and the network is whole again, or never will be. */
  void run(Duration length);

  /** Notes each process that has stopped by itself. */
  void noteCrashes();
}
