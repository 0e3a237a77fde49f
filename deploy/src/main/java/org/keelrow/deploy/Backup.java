package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.Endpoint;
import org.keelrow.net.KeeperCount;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.NodeSettings;
import org.keelrow.net.TomlFiles;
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
 */
public record Backup(String node, Blob genesis, Map<String, Blob> own, Map<String, Blob> rules) {
  private static final int FORMAT = 1;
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
    Stream.of(
            settings.tokens(),
            settings.tokens().resolveSibling(home.operatorTokenFile().getFileName()),
            home.logIdFile(),
            home.partiesFile())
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
    Map<String, Blob> rules = new TreeMap<>();
    if (Files.isDirectory(home.addedRules())) {
      try (var jars = Files.newDirectoryStream(home.addedRules(), "*.jar")) {
        for (Path jar : jars) {
          rules.put(jar.getFileName().toString(), new Blob(Files.readAllBytes(jar)));
        }
      }
    }
    return new Backup(home.name(), new Blob(Files.readAllBytes(config.genesis())), own, rules);
  }

  /** Anyone may be able to read the file, as on a memory stick. */
  public static Backup read(Path file, Supplier<String> passphrase) throws IOException {
    var notOne = new DeployException(file + " is not a backup that 'keelrow backup' wrote.");
    if (!Files.isRegularFile(file)) {
      throw new DeployException("There is no file " + file + ".");
    }
    String text =
        Files.size(file) > 2L * MAX_BYTES
            ? ""
            : new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "");
    if (!EncryptedText.isEncrypted(text)) {
      throw notOne;
    }
    String clear = EncryptedText.decrypt(file, text, passphrase);
    try {
      return In.decode(
          Base64.getDecoder().decode(clear),
          in ->
              new Backup(
                  in.format(FORMAT).text(MAX_NAME),
                  Blob.read(in, MAX_BYTES),
                  files(in),
                  files(in)));
    } catch (IllegalArgumentException | Malformed e) {
      throw notOne;
    }
  }

  public void write(Path file, String passphrase) {
    Out out = new Out().u8(FORMAT).text(node).put(genesis);
    for (Map<String, Blob> files : List.of(own, rules)) {
      out.count(files.size());
      files.forEach((name, bytes) -> out.text(name).put(bytes));
    }
    if (out.size() > MAX_BYTES) {
      throw new DeployException(
          "A backup holds at most 32 MB, with the genesis and any added rules.");
    }
    PrivateFiles.write(
        file, EncryptedText.encrypt(Base64.getEncoder().encodeToString(out.toBytes()), passphrase));
  }

  /**
   * Makes the node's folder, whole or not at all. It has no data, so its first start takes all of
   * its records from its keepers.
   *
   * @param listen null for the address that it had
   * @param keysPassphrase what its keys are to be encrypted under, if anything
   */
  public Home restore(Site site, @Nullable Address listen, @Nullable Path keysPassphrase)
      throws IOException {
    Home home = new Home(within(site.folder(), node));
    if (Files.exists(home.folder())) {
      throw new DeployException(
          site.folder() + " already has " + node + ", so nothing was changed.");
    }
    Site draft = new Site(site.folder().resolve(".restoring"));
    try {
      Folders.delete(draft.folder());
      PlainFiles.write(draft.genesisFile(), genesis.bytes());
      new Invitation(draft.genesisFile(), List.of()).copyGenesisTo(site);
      Home made = draft.home(node);
      own.forEach((name, bytes) -> PrivateFiles.write(within(made.folder(), name), bytes.bytes()));
      adapt(draft, made, listen);
      followKeepers(made);
      if (keysPassphrase != null) {
        Path keys = made.config().nodeSettings().keys();
        EncryptedText.write(keys, PrivateFiles.read(keys), keysPassphrase);
      }
      rules.forEach(
          (name, bytes) -> {
            if (Files.notExists(within(home.addedRules(), name))) {
              PlainFiles.write(home.addedRules().resolve(name), bytes.bytes());
            }
          });
      Files.move(made.folder(), home.folder(), ATOMIC_MOVE);
      PlainFiles.syncFolder(site.folder());
      return home;
    } finally {
      Folders.delete(draft.folder());
    }
  }

  /** The old machine's disks are gone, and replicas may have been replaced since. */
  private static void adapt(Site site, Home home, @Nullable Address listen) {
    ProcessConfig old = home.config();
    TomlFiles.change(
        home.configFile(),
        Map.of(
            "listen",
            old.listen(),
            "genesis",
            old.genesis(),
            "data",
            old.data(),
            "ledger",
            old.ledger()),
        Map.of(
            "listen",
            requireNonNullElse(listen, old.listen()),
            "genesis",
            site.genesisFile(),
            "data",
            home.data(),
            "ledger",
            Invitation.of(site).upToDateFor(site).ledger()));
    if (listen != null && !listen.equals(old.listen()) && Standbys.isDiallable(listen)) {
      changeHost(home, old.listen().host(), listen.host());
    }
  }

  /** Or the node would publish the old machine's address, and try to listen on it. */
  private static void changeHost(Home home, String from, String to) {
    UnaryOperator<Address> moved =
        at ->
            at.host().equals(from) && !at.equals(Address.loopback(at.port()))
                ? new Address(to, at.port())
                : at;
    NodeSettings old = home.config().nodeSettings();
    var next =
        new NodeSettings(
            moved.apply(old.api()),
            old.tokens(),
            old.keys(),
            old.policy(),
            old.tls(),
            old.archive(),
            old.lostSegments(),
            null);
    TomlFiles.change(home.configFile(), Map.of("node", old), Map.of("node", next));
    if (home.config().monitor() instanceof Address monitor) {
      TomlFiles.change(
          home.configFile(), Map.of("monitor", monitor), Map.of("monitor", moved.apply(monitor)));
    }
  }

  /** Or the node would move its log back to keepers that it has left since the backup. */
  private static void followKeepers(Home home) {
    List<Endpoint> then = home.config().keepers();
    if (Files.exists(home.logIdFile())) {
      List<Endpoint> now = new NodeRecovery(home, List.of()).survey().successorsOf(then);
      boolean isSame =
          now.size() == then.size() && now.stream().allMatch(one -> Rewiring.lists(then, one));
      if (!isSame && KeeperCount.isAllowed(now)) {
        TomlFiles.change(home.configFile(), Map.of("keepers", then), Map.of("keepers", now));
      }
    }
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

  private static Path within(Path folder, String name) {
    Path file = folder.resolve(name).normalize();
    if (!file.startsWith(folder) || file.equals(folder)) {
      throw new DeployException("The backup names a file outside its folder.");
    }
    return file;
  }

  private static Map<String, Blob> files(In in) {
    Map<String, Blob> files = new TreeMap<>();
    for (int left = in.id(); left > 0; left--) {
      files.put(in.text(MAX_NAME), Blob.read(in, MAX_BYTES));
    }
    return files;
  }
}
