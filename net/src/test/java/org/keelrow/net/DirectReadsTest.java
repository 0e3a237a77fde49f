package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectReadsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 1 << 20, (2 << 20) + 7})
  void aShortReadIsNotTheEndOfTheFile(int size, @TempDir Path folder) throws IOException {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    Path file = Files.write(folder.resolve("file"), bytes);

    try (InputStream direct = DirectReads.open(file);
        InputStream stingy = new DirectReads(inShortReads(Files.newByteChannel(file)))) {
      assertThat(direct.readAllBytes()).isEqualTo(bytes);
      assertThat(stingy.readAllBytes()).isEqualTo(bytes);
    }
  }

  private static SeekableByteChannel inShortReads(SeekableByteChannel file) {
    return (SeekableByteChannel)
        Proxy.newProxyInstance(
            DirectReadsTest.class.getClassLoader(),
            new Class<?>[] {SeekableByteChannel.class},
            (_, method, arguments) -> {
              if (arguments != null && arguments[0] instanceof ByteBuffer into) {
                int read = file.read(into.slice(into.position(), Math.min(8192, into.remaining())));
                into.position(into.position() + Math.max(0, read));
                return read;
              }
              return method.invoke(file, arguments);
            });
  }
}
