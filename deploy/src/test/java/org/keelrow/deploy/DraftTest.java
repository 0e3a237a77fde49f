package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DraftTest {
  @TempDir Path machine;

  @Test
  void aBlankVolumeIsFilledAndNotReplaced() throws IOException {
    Path volume = machine.resolve("node");
    Files.createDirectories(volume.resolve("lost+found"));
    Object before = Files.readAttributes(volume, BasicFileAttributes.class).fileKey();
    write(Draft.in(new Site(machine), "node")); // This command is killed.

    try (Draft draft = Draft.in(new Site(machine), "node")) {
      write(draft);
      assertThat(machine.toFile().list()).containsExactly("node");
      draft.finish();
    }

    assertThat(volume.toFile().list()).containsOnly("config.toml", "data", "lost+found");
    assertThat(volume.resolve("data/restored")).hasContent("1");
    assertThat(Files.readAttributes(volume, BasicFileAttributes.class).fileKey()).isEqualTo(before);
  }

  /** Leaves a volume as a command does that is killed just before it moves the config. */
  private Path cutShort() throws IOException {
    Path volume = Files.createDirectories(machine.resolve("node"));
    Draft draft = Draft.in(new Site(machine), "node");
    write(draft);
    draft.finish();
    Files.move(draft.target().configFile(), draft.home().configFile());
    return volume;
  }

  @Test
  void aVolumeThatWasFilledInPartIsFilledAgain() throws IOException {
    Path volume = cutShort();
    Files.writeString(volume.resolve("data/earlier"), "");

    try (Draft draft = Draft.in(new Site(machine), "node")) {
      write(draft);
      draft.finish();
    }

    assertThat(volume.toFile().list()).containsOnly("config.toml", "data");
    assertThat(volume.resolve("data").toFile().list()).containsOnly("restored");
  }

  @Test
  void aVolumeThatWasFilledInPartIsLeftAloneIfItHasAnotherFile() throws IOException {
    Path keys = Files.writeString(cutShort().resolve("party.keys"), "the only copy");

    assertThatThrownBy(() -> Draft.in(new Site(machine), "node"))
        .hasMessageContaining("nothing was changed");
    assertThat(keys).hasContent("the only copy");
    assertThat(keys.resolveSibling("data/restored")).exists();
  }

  @Test
  void aVolumeThatWasFinishedIsLeftAloneThoughItsDraftIsLeftAndItsConfigIsGone()
      throws IOException {
    Path volume = Files.createDirectories(machine.resolve("node"));
    Draft draft = Draft.in(new Site(machine), "node");
    write(draft);
    Files.delete(draft.finish().configFile());

    assertThatThrownBy(() -> Draft.in(new Site(machine), "node"))
        .hasMessageContaining("nothing was changed");
    assertThat(volume.resolve("data/restored")).exists();
  }

  @Test
  void aFolderWithAnyFileIsLeftAlone() throws IOException {
    Path keys = Files.createDirectories(machine.resolve("node")).resolve("party.keys");
    Files.writeString(keys, "the only copy");

    assertThatThrownBy(() -> Draft.in(new Site(machine), "node"))
        .hasMessageContaining("nothing was changed");
    assertThat(keys).hasContent("the only copy");
  }

  private static void write(Draft draft) throws IOException {
    Files.writeString(Files.createDirectories(draft.home().data()).resolve("restored"), "1");
    Files.writeString(draft.home().configFile(), "");
  }
}
