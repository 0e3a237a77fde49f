package org.keelrow.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Custodians' keys and passphrases in one folder, and the options that name them. */
record Custodians(Path folder) {
  static Custodians make(Path folder, String... names) throws IOException {
    for (String name : names) {
      Path words = Files.writeString(folder.resolve(name + ".words"), "the words of " + name);
      Outcome.of(
              "custodian new %s %s --passphrase-file %s"
                  .formatted(name, folder.resolve(name + ".key"), words))
          .done();
    }
    return new Custodians(folder);
  }

  String cards(String... names) {
    return Stream.of(names)
        .map(name -> Outcome.of("custodian card " + folder.resolve(name + ".key")).done().strip())
        .collect(Collectors.joining(",", " --custodians ", ""));
  }

  String present(String... names) {
    return Stream.of(names)
        .map(folder::resolve)
        .map(" --custodian %1$s.key --custodian-passphrase-file %1$s.words"::formatted)
        .collect(Collectors.joining());
  }
}
