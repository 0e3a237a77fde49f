package org.keelrow.node.api.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.store.RocksCache;

class ApiErrorTest {
  @Test
  void aReadThatANodesStopCutsShortMayBeRepeated(@TempDir Path folder) {
    var cache = new RocksCache(folder);
    cache.close();

    Throwable failure = catchThrowable(() -> cache.get(new byte[] {1}));

    assertThat(ApiError.of(failure).code()).isEqualTo(ErrorCode.NOT_READY);
  }
}
