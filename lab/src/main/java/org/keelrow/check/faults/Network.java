package org.keelrow.check.faults;

import java.util.Random;
import java.util.function.Consumer;
import org.keelrow.api.KeelrowClient;
import org.keelrow.check.record.RecordFile;

/** The processes that host the {@link Cast}, on this machine or on others. */
public interface Network extends AutoCloseable {
  /** Throws if they do not all come to serve. */
  void awaitReady();

  KeelrowClient apiOf(String party);

  Faults faults(RecordFile record, Random random, Consumer<String> log);

  @Override
  void close();
}
