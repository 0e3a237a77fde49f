package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.TomlFiles;

class AotCacheTest {
  private static final FileTime BUILT = FileTime.fromMillis(1_700_000_000_000L);

  @TempDir Path folder;
  @TempDir Path lib;

  @BeforeEach
  void installAndTrain() throws IOException {
    Files.createDirectory(lib.resolve("tools"));
    for (String jar : List.of("z.jar", "keelrow-node.jar", "a.jar", "tools/keelrow-drill.jar")) {
      Files.setLastModifiedTime(Files.writeString(lib.resolve(jar), "one"), BUILT);
    }
    cacheOf(lib).keep(Files.writeString(folder.resolve("made"), "cache"));
  }

  @Test
  void aCopyUsesItWithTheTimesThatItWasMadeFor() throws IOException {
    Path copy = folder.resolve("copy");
    Folders.copy(lib, copy);
    assertThat(Files.getLastModifiedTime(copy.resolve("a.jar"))).isNotEqualTo(BUILT);

    assertThat(cacheOf(copy).use()).anyMatch(flag -> flag.startsWith("-XX:AOTCache=" + copy));

    for (Path jar : new Installation(copy).jars()) {
      assertThat(Files.getLastModifiedTime(jar)).isEqualTo(BUILT);
    }
  }

  @Test
  void aChangedJarOfTheSameSizeAndTimeDoesNotUseIt() throws IOException {
    Files.setLastModifiedTime(Files.writeString(lib.resolve("keelrow-node.jar"), "two"), BUILT);
    assertThat(cacheOf(lib).use()).isEmpty();
  }

  @Test
  void anotherVersionOfALibraryDoesNotUseIt() throws IOException {
    Files.writeString(lib.resolve("a.jar"), "three");
    assertThat(cacheOf(lib).use()).isEmpty();
  }

  @Test
  void aServerGetsTheJarsInOrderAndNoneOfTheTools() {
    List<String> command =
        Jvm.command(home(), Resources.LIGHT, Optional.of(new Installation(lib)), "Main");

    assertThat(command.get(command.indexOf("-cp") + 1).split(File.pathSeparator))
        .containsExactly(lib + "/a.jar", lib + "/keelrow-node.jar", lib + "/z.jar");
  }

  @Test
  void aProcessThatItStoppedStartsWithoutIt() throws IOException {
    Home home = home();
    Files.writeString(home.log(), "Unable to use AOT cache\n");

    assertThat(Jvm.command(home, Resources.LIGHT, Optional.of(new Installation(lib)), "Main"))
        .noneMatch(word -> word.contains("AOTCache"));
  }

  @Test
  void everyHeapStartsWithRoomForItsObjects() {
    for (int heapMb = 32; heapMb <= 768; heapMb++) {
      List<String> flags = Resources.of(1, heapMb).jvmFlags();
      assertThat(megabytes(flags, "-Xms") - megabytes(flags, "-Xmn")).isGreaterThanOrEqualTo(24);
    }
  }

  private static int megabytes(List<String> flags, String name) {
    String flag = flags.stream().filter(any -> any.startsWith(name)).findAny().orElseThrow();
    return Integer.parseInt(flag.replaceAll("\\D", ""));
  }

  private Home home() {
    Home home = new Home(folder.resolve("site/node"));
    TomlFiles.write(home.resourcesFile(), Resources.LIGHT);
    return home;
  }

  private AotCache cacheOf(Path jars) {
    return new AotCache(new Installation(jars), folder.resolve("spare"));
  }
}
