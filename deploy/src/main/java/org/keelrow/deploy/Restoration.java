package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.ApiTls;
import org.keelrow.net.ProcessConfig.NodeSettings;
import org.keelrow.net.TomlFiles;
import org.keelrow.node.NodeData;
import org.keelrow.node.PartyKeys;
import org.keelrow.node.RestoredKeepers;
import org.keelrow.node.api.access.Tokens;
import org.keelrow.protocol.codec.Blob;

/** Turns a backup into a node's folder, which names nothing of the machine that it came from. */
public record Restoration(Backup backup) {
  /**
   * Makes the node's folder, whole or not at all. Its first start takes all of its records from its
   * keepers, and replaces any copy that serves.
   *
   * @param listen null for the address that it had
   * @param keysPassphrase what its keys are to be encrypted under, if anything
   */
  public Home into(Site site, @Nullable Address listen, @Nullable String keysPassphrase)
      throws IOException, InterruptedException {
    Home home = new Home(within(site.folder(), backup.node()));
    try (Draft draft = Draft.in(site, backup.node())) {
      PlainFiles.write(draft.site().genesisFile(), backup.genesis().bytes());
      new Invitation(draft.site().genesisFile(), List.of()).copyGenesisTo(site);
      Home made = draft.home();
      writeConfig(made);
      writeOtherFiles(made, keysPassphrase);
      int oldPort = made.config().listen().port();
      adapt(draft.site(), made, listen);
      avoid(TakenPorts.on(site), made, made.config().listen().port() - oldPort);
      long epoch =
          writeLogId(made)
              ? new RestoredKeepers(made.configFile()).follow(made.config(), backup.logKeys(made))
              : 0;
      backup
          .rules()
          .forEach(
              (name, bytes) -> {
                if (Files.notExists(within(home.addedRules(), name))) {
                  PlainFiles.write(home.addedRules().resolve(name), bytes.bytes());
                }
              });
      NodeData data = new NodeData(made.data());
      data.noteRestored(epoch);
      Tokens.renewOperator(made.config().nodeSettings().tokens());
      if (made.config().standby() != null) {
        data.notePaired();
      }
      return draft.finish();
    }
  }

  /** Throws unless the config finds its files in a strange folder. It writes no secret. */
  void rehearse(Path under) throws IOException {
    Path scratch = Files.createTempDirectory(under, ".restoring");
    try {
      writeConfig(new Site(scratch).home(backup.node()));
    } finally {
      Folders.delete(scratch);
    }
  }

  /** The same, and throws unless it has the key of each of its parties. It asks no keeper. */
  public void check() throws IOException {
    Site scratch = new Site(Files.createTempDirectory("keelrow-restoring"));
    try {
      Home home = new Home(within(scratch.folder(), backup.node()));
      writeConfig(home);
      PartyKeys keys = backup.keys(home);
      PlainFiles.write(scratch.genesisFile(), backup.genesis().bytes());
      useFolders(scratch, home);
      for (Path file :
          List.of(
              home.partiesFile(), home.registrationFile(), KnownSeats.copyBeside(home.data()))) {
        if (backup.own().get(home.folder().relativize(file).toString()) instanceof Blob bytes) {
          PlainFiles.write(file, bytes.bytes());
        }
      }
      List<String> keyless = MissingKeys.of(home, keys.signers().keySet());
      if (!keyless.isEmpty()) {
        throw new DeployException(
            "It opens, but lacks the key of %s. Keep your earlier backups."
                .formatted(String.join(", ", keyless)));
      }
    } finally {
      Folders.delete(scratch.folder());
    }
  }

  private void writeConfig(Home home) {
    Path file = home.configFile();
    PrivateFiles.write(
        file, requireNonNull(backup.own().get(file.getFileName().toString())).bytes());
    ProcessConfig old = home.config();
    NodeSettings was = old.nodeSettings();
    var settings =
        new NodeSettings(
            was.api(),
            find(home, was.tokens()).orElse(home.folder().resolve(was.tokens().getFileName())),
            restored(home, was.keys()),
            was.policy(),
            was.tls() instanceof ApiTls(Path certificate, Path key)
                ? new ApiTls(restored(home, certificate), restored(home, key))
                : null,
            null,
            was.lostSegments(),
            was.address());
    TomlFiles.change(
        file,
        Map.of("identity", old.identity(), "node", was),
        Map.of("identity", restored(home, old.identity()), "node", settings));
  }

  private void writeOtherFiles(Home home, @Nullable String keysPassphrase) {
    Path keys = home.config().nodeSettings().keys();
    backup
        .own()
        .forEach(
            (name, bytes) -> {
              Path file = within(home.folder(), name);
              if (file.equals(keys) && keysPassphrase != null) {
                PrivateFiles.write(
                    file, EncryptedText.encrypt(new String(bytes.bytes(), UTF_8), keysPassphrase));
              } else if (!file.equals(home.configFile())) {
                PrivateFiles.write(file, bytes.bytes());
              }
            });
  }

  private Path restored(Home home, Path old) {
    return find(home, old)
        .orElseThrow(
            () -> new DeployException("The backup lacks " + old + ", which its config names."));
  }

  /** A config may name a file of the node's folder by any path that led there on its machine. */
  private Optional<Path> find(Home home, Path old) {
    return backup.own().keySet().stream()
        .filter(name -> old.endsWith(Path.of(backup.node(), name)))
        .max(Comparator.comparingInt(String::length))
        .map(name -> within(home.folder(), name));
  }

  /** The old machine's disks are gone. */
  private static void useFolders(Site site, Home home) {
    ProcessConfig old = home.config();
    TomlFiles.change(
        home.configFile(),
        Map.of("genesis", old.genesis(), "data", old.data()),
        Map.of("genesis", site.genesisFile(), "data", home.data()));
  }

  /** Replicas may have been replaced since. */
  private static void adapt(Site site, Home home, @Nullable Address listen) {
    ProcessConfig old = home.config();
    useFolders(site, home);
    TomlFiles.change(
        home.configFile(),
        Map.of("listen", old.listen()),
        Map.of("listen", requireNonNullElse(listen, old.listen())));
    // Only now does it find the replicas that the backup has beside its data.
    TomlFiles.change(
        home.configFile(),
        Map.of("ledger", old.ledger()),
        Map.of("ledger", Invitation.of(site).upToDateFor(site).ledger()));
    if (listen != null && !listen.equals(old.listen()) && Standbys.isDiallable(listen)) {
      changeHost(home, old.listen().host(), listen.host());
    }
  }

  /** Or the node would publish the old machine's address, and try to listen on it. */
  private static void changeHost(Home home, String from, String to) {
    move(
        home,
        at ->
            at.host().equals(from) && !at.equals(Address.loopback(at.port()))
                ? new Address(to, at.port())
                : at,
        null);
  }

  /** An API or monitor whose port another process has moves as far as the node's own port has. */
  private static void avoid(TakenPorts taken, Home home, int distance) {
    move(
        home,
        at ->
            taken.holderOf(at).isEmpty()
                ? at
                : new Address(at.host(), Math.clamp(at.port() + distance, 1, Character.MAX_VALUE)),
        home.config().nodeSettings().address());
    for (Address own : TakenPorts.addressesOf(home.config()).toList()) {
      if (taken.holderOf(own).orElse(null) instanceof String holder) {
        throw new DeployException(
            "%s would need %s, which %s has here, so nothing was changed. Give another port with --listen."
                .formatted(home.name(), own, holder));
      }
    }
  }

  /** Changes where its API and monitor listen, and the address that it publishes. */
  private static void move(Home home, UnaryOperator<Address> moved, @Nullable Address published) {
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
            published);
    TomlFiles.change(home.configFile(), Map.of("node", old), Map.of("node", next));
    if (home.config().monitor() instanceof Address monitor) {
      TomlFiles.change(
          home.configFile(), Map.of("monitor", monitor), Map.of("monitor", moved.apply(monitor)));
    }
  }

  /** Returns false if its keys are damaged. The other files may then be all that its owner has. */
  private boolean writeLogId(Home home) {
    try {
      home.noteLogKeys(backup.logKeys(home));
      return true;
    } catch (ConfigException damaged) {
      return false;
    }
  }

  private static Path within(Path folder, String name) {
    Path file = folder.resolve(name).normalize();
    if (!file.startsWith(folder) || file.equals(folder)) {
      throw new DeployException("The backup names a file outside its folder.");
    }
    return file;
  }
}
