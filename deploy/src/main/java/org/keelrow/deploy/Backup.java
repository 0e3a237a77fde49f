package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.net.ConfigException;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.Identity;
import org.keelrow.net.Monitor;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.NodeSettings;
import org.keelrow.node.NodeSettingsCheck;
import org.keelrow.node.PartyKeys;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/**
 * All that a node needs on another machine, which is its keys and settings. Its records are at its
 * keepers, so a backup does not age as it trades.
 *
 * @param own the files of the node's folder, by their paths in it
 * @param rules the jars of added rules, by name
 * @param keysWereEncrypted false also in format 1, which does not say
 */
public record Backup(
    String node,
    Blob genesis,
    Map<String, Blob> own,
    Map<String, Blob> rules,
    boolean keysWereEncrypted) {
  private static final int FORMAT = 2;
  private static final int MAX_BYTES = 32 << 20;
  private static final int MAX_NAME = 1024;

  /**
   * @param keysPassphrase needed if its keys are encrypted. They are kept in clear within the
   *     backup, so that its own passphrase is all that a restore needs
   */
  public static Backup of(Home home, @Nullable Path keysPassphrase) throws IOException {
    ProcessConfig config = home.config();
    NodeSettings settings = config.nodeSettings();
    List<Path> files =
        new ArrayList<>(List.of(home.configFile(), home.resourcesFile(), config.identity()));
    Stream.of(settings.tokens(), home.logIdFile(), home.partiesFile(), home.registrationFile())
        .filter(Files::exists)
        .forEach(files::add);
    if (settings.tls() instanceof ProcessConfig.ApiTls tls) {
      files.addAll(List.of(tls.certificate(), tls.key()));
    }
    Map<String, Blob> own = new TreeMap<>();
    for (Path file : files) {
      own.put(nameIn(home, file), new Blob(Files.readAllBytes(file)));
    }
    own.put(
        nameIn(home, settings.keys()),
        new Blob(EncryptedText.read(settings.keys(), keysPassphrase).getBytes(UTF_8)));
    KnownSeats known = KnownSeats.of(config);
    if (known.isLearnt()) {
      own.put(nameIn(home, KnownSeats.copyBeside(home.data())), new Blob(known.stored()));
    }
    Map<String, Blob> rules = new TreeMap<>();
    if (Files.isDirectory(home.addedRules())) {
      try (var jars = Files.newDirectoryStream(home.addedRules(), "*.jar")) {
        for (Path jar : jars) {
          rules.put(jar.getFileName().toString(), new Blob(Files.readAllBytes(jar)));
        }
      }
    }
    Backup backup =
        new Backup(
            home.name(),
            new Blob(Files.readAllBytes(config.genesis())),
            own,
            rules,
            EncryptedText.isEncrypted(PrivateFiles.read(settings.keys())));
    backup.check(home);
    for (Problem problem : Monitor.ask(config).map(node -> node.problems()).orElse(List.of())) {
      if (problem.equals(Problem.KEY_GONE) || problem.cause().equals("key_missing")) {
        throw new DeployException(home.name() + " " + problem.detail() + ".");
      }
    }
    List<String> keyless = MissingKeys.of(home, backup.keys(home).signers().keySet());
    if (!keyless.isEmpty()) {
      throw new DeployException(
          ("%s lacks the key of %s. Put it back from an earlier backup. If the party has left or"
                  + " its key is gone for good, take its name out of %s.")
              .formatted(settings.keys(), String.join(", ", keyless), home.partiesFile()));
    }
    return backup;
  }

  /**
   * Reads the folder that it was made from, or restored to, as a start would. Throws {@link
   * ConfigException} for the first file that is damaged.
   */
  public void check(Home home) {
    ProcessConfig config = home.config();
    var _ = logKeys(home);
    var _ = home.resources();
    var _ = GenesisFile.read(config.genesis());
    NodeSettingsCheck.check(config.nodeSettings());
    rules.keySet().forEach(name -> checkJar(home.addedRules().resolve(name)));
  }

  /** It goes by its own copy of the keys, which needs no passphrase. */
  List<Identity> logKeys(Home home) {
    return keys(home).logKeysUnder(Identity.read(home.config().identity()));
  }

  PartyKeys keys(Home home) {
    Path file = home.config().nodeSettings().keys();
    return PartyKeys.parse(
        file, new String(requireNonNull(own.get(nameIn(home, file))).bytes(), UTF_8));
  }

  private static void checkJar(Path jar) {
    // The first reads its index, and the second compares each entry with its checksum.
    try (var _ = new ZipFile(jar.toFile());
        var entries = new ZipInputStream(Files.newInputStream(jar))) {
      while (entries.getNextEntry() != null) {
        entries.closeEntry();
      }
    } catch (IOException e) {
      throw new ConfigException(jar, "is not a whole jar: " + e.getMessage());
    }
  }

  /** Anyone may be able to read the file, as on a memory stick. */
  public static Backup read(Path file, Supplier<String> passphrase) throws IOException {
    String text = CustodyFile.textOf(file);
    if (!EncryptedText.isEncrypted(text)) {
      throw notOne(file);
    }
    String clear = EncryptedText.decrypt(file, text, passphrase);
    try {
      return parse(file, Base64.getDecoder().decode(clear));
    } catch (IllegalArgumentException e) {
      throw notOne(file);
    }
  }

  /** The same, for one that was written for custodians. */
  public static Backup read(Path file, List<Custodian> two) {
    return parse(file, CustodyFile.at(file, CustodyFile.Kind.BACKUP).open(two));
  }

  private static Backup parse(Path file, byte[] clear) {
    try {
      return In.decode(
          clear,
          in -> {
            int format = in.formatUpTo(FORMAT);
            return new Backup(
                in.text(MAX_NAME),
                Blob.read(in, MAX_BYTES),
                files(in),
                files(in),
                format > 1 && in.flag());
          });
    } catch (Malformed e) {
      throw notOne(file);
    }
  }

  private static DeployException notOne(Path file) {
    return new DeployException(file + " is not a backup that 'keelrow backup' wrote.");
  }

  /** Leaves a file only if it opens again, and gives the node all the files that it names. */
  public void write(Path file, String passphrase) throws IOException {
    PrivateFiles.write(
        file, EncryptedText.encrypt(Base64.getEncoder().encodeToString(toBytes()), passphrase));
    try {
      new Restoration(read(file, () -> passphrase))
          .rehearse(file.toAbsolutePath().resolveSibling("."));
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  /** The same, for any two of these custodians. Only they can show that their keys open it. */
  public void write(Path file, List<Custodian.Card> three) throws IOException {
    byte[] clear = toBytes();
    Path folder = PlainFiles.createFolder(file.toAbsolutePath().resolveSibling(".").normalize());
    new Restoration(parse(file, clear)).rehearse(folder);
    CustodyFile.write(file, CustodyFile.Kind.BACKUP, Blob.EMPTY, three, clear);
  }

  private byte[] toBytes() {
    Out out = new Out().u8(FORMAT).text(node).put(genesis);
    for (Map<String, Blob> files : List.of(own, rules)) {
      out.count(files.size());
      files.forEach((name, bytes) -> out.text(name).put(bytes));
    }
    out.flag(keysWereEncrypted);
    if (out.size() > MAX_BYTES) {
      throw new DeployException(
          "A backup holds at most 32 MB, with the genesis and any added rules.");
    }
    return out.toBytes();
  }

  private static String nameIn(Home home, Path file) {
    if (!file.startsWith(home.folder())) {
      throw new DeployException(
          file
              + " is outside "
              + home.folder()
              + ". Put a link to it there, and name that in the config.");
    }
    return home.folder().relativize(file).toString();
  }

  private static Map<String, Blob> files(In in) {
    Map<String, Blob> files = new TreeMap<>();
    for (int left = in.id(); left > 0; left--) {
      files.put(in.text(MAX_NAME), Blob.read(in, MAX_BYTES));
    }
    return files;
  }
}
