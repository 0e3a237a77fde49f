package org.keelrow.upgrade;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.keelrow.protocol.chain.Edition;

/**
 * Makes the release that might follow this one, by editing and compiling a few of its sources. It
 * has a further edition, under which it has a new status, a new message between nodes and a new
 * field in a record. This release can read none of them.
 */
final class NextRelease {
  static final String VERSION = "99.0.0";
  static final int EDITION = Edition.LATEST + 1;

  // What its nodes print, each the first time.
  static final String GOT_THE_MESSAGE = "Got the new message";
  static final String READ_THE_FIELD = "Read the new field";

  private static final String IS_FINAL = "org.keelrow.net.EditionInForce.number() >= " + EDITION;

  /** By the path in the checkout. */
  private final Map<Path, String> sources = new TreeMap<>();

  private final Path checkout;

  private NextRelease(Path checkout) {
    this.checkout = checkout;
  }

  /** Copies an unpacked release to a new folder, and changes it there. */
  static Path make(Path checkout, Path release, Path folder) throws IOException {
    var next = new NextRelease(checkout);
    next.addAnEdition();
    next.addAStatus();
    next.addAMessage();
    next.addAField();
    copy(release, folder);
    next.buildInto(folder);
    return folder;
  }

  private void addAnEdition() throws IOException {
    edit("protocol", "protocol/chain/Edition", "LATEST = " + Edition.LATEST, "LATEST = " + EDITION);
    // The compiler has copied that constant into these.
    try (Stream<Path> modules = Files.list(checkout)) {
      for (Path main :
          modules.map(one -> one.resolve("src/main/java")).filter(Files::exists).toList()) {
        for (Path file : filesIn(main)) {
          String text = Files.readString(file);
          if (text.contains("Edition.LATEST")) {
            sources.putIfAbsent(checkout.relativize(file), text);
          }
        }
      }
    }
  }

  private void addAStatus() throws IOException {
    String file = "protocol/chain/Status";
    edit("protocol", file, "case 7 ->", "case 7, 199 ->");
    edit(
        "protocol",
        file,
        "out.u8(7)",
        "out.u8(edition.number() < %d ? 7 : 199)".formatted(EDITION));
  }

  private void addAMessage() throws IOException {
    String send = "public boolean send(byte[] frame) {";
    edit(
        "node",
        "node/SinglePeer",
        send,
        send + "if (frame.length > 1 && %s) { send(new byte[] {'+'}); }".formatted(IS_FINAL));
    String receive = "public void onFrame(Connection connection, byte[] frame) {";
    edit(
        "node",
        "node/Inbound",
        receive,
        """
        %s
          if (frame.length == 1 && frame[0] == '+') {
            if (System.setProperty("got", "") == null) { System.err.println("%s"); }
            return;
          }
        """
            .formatted(receive, GOT_THE_MESSAGE));
  }

  private void addAField() throws IOException {
    edit(
        "node",
        "node/Bookmarks",
        "!now.equals(logged)",
        "(!now.equals(logged) || %s)".formatted(IS_FINAL));
    String write = "Records.begin(null).put(now)";
    edit("node", "node/Bookmarks", write, write + ".raw(new byte[%s ? 1 : 0])".formatted(IS_FINAL));
    edit(
        "node",
        "node/Bookmarks",
        "return Bookmark.read(in);",
        """
        Bookmark read = Bookmark.read(in);
        if (!in.isDone() && in.u8() == 0) { System.err.println("%s"); }
        return read;
        """
            .formatted(READ_THE_FIELD));
  }

  private void edit(String module, String type, String old, String next) throws IOException {
    Path file = Path.of(module, "src/main/java/org/keelrow", type + ".java");
    String text =
        sources.containsKey(file) ? sources.get(file) : Files.readString(checkout.resolve(file));
    assertThat(text).as("%s, which NextRelease edits", file).containsOnlyOnce(old);
    sources.put(file, text.replace(old, next));
  }

  private void buildInto(Path release) throws IOException {
    Path work = Files.createDirectory(release.resolve("work"));
    List<Path> jars = filesIn(release.resolve("lib")).stream().filter(NextRelease::isJar).toList();
    List<String> arguments =
        new ArrayList<>(
            List.of("-proc:none", "-parameters", "-d", "" + work.resolve("classes"), "-cp"));
    arguments.add(String.join(File.pathSeparator, jars.stream().map(Path::toString).toList()));
    for (var source : sources.entrySet()) {
      Path file = work.resolve(source.getKey());
      Files.createDirectories(file.resolveSibling("."));
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    var errors = new ByteArrayOutputStream();
    int exit =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(exit).as("%s", errors).isZero();
    for (Path jar : jars) {
      if (String.valueOf(jar.getFileName()).contains("keelrow")) {
        update(jar, work.resolve("classes"));
      }
    }
  }

  /** Gives a jar its version, and the classes of the sources that it was made from. */
  private static void update(Path jar, Path classes) throws IOException {
    try (var zip = FileSystems.newFileSystem(jar)) {
      Path manifest = zip.getPath("META-INF/MANIFEST.MF");
      Files.writeString(
          manifest,
          Files.readString(manifest).replaceAll("(Implementation-Version: )\\S+", "$1" + VERSION));
      for (Path file : filesIn(classes)) {
        String name = classes.relativize(file).toString();
        if (Files.exists(zip.getPath(name.replaceFirst("\\$.*", ".class")))) {
          Files.copy(file, zip.getPath(name), REPLACE_EXISTING);
        }
      }
    }
  }

  /** A cache of classes fits only the jars that it was made from. */
  private static void copy(Path release, Path folder) throws IOException {
    for (Path file : filesIn(release)) {
      Path name = release.relativize(file);
      if ((name.startsWith("lib") && !name.toString().endsWith(".aot"))
          || name.toString().equals("keelrow")) {
        Path copy = folder.resolve(name);
        Files.createDirectories(copy.resolveSibling("."));
        Files.copy(file, copy);
      }
    }
  }

  private static boolean isJar(Path file) {
    return file.toString().endsWith(".jar");
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }
}
