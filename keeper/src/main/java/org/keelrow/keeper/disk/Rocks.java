package org.keelrow.keeper.disk;

import org.rocksdb.RocksDBException;

/** Calls to RocksDB. A keeper cannot go on after one has failed. */
final class Rocks {
  interface Call<T> {
    T get() throws RocksDBException;
  }

  interface Action {
    void run() throws RocksDBException;
  }

  private Rocks() {}

  static <T> T call(Call<T> call) {
    try {
      return call.get();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  static IllegalStateException failure(RocksDBException e) {
    return new IllegalStateException("the keeper's database failed: " + e.getMessage(), e);
  }

  static void run(Action action) {
    call(
        () -> {
          action.run();
          return true;
        });
  }
}
