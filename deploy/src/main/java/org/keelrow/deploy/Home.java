package org.keelrow.deploy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.keeper.admission.NameProof;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.TomlFiles;
import org.keelrow.node.PartyKeys;

/** The folder of one process. Only {@link #data} holds state; the rest is keys and settings. */
public record Home(Path folder) {
  private static final List<String> EVERY_ADDRESS = List.of("0.0.0.0", "::", "[::]");

  public String name() {
    return folder.getFileName().toString();
  }

  public Path configFile() {
    return folder.resolve("config.toml");
  }

  /** Where the config goes when another process replaces this one. */
  public Path retiredFile() {
    return folder.resolve("retired.toml");
  }

  public Path resourcesFile() {
    return folder.resolve("jvm.toml");
  }

  public Path identityFile() {
    return folder.resolve("identity.pem");
  }

  public Path keysFile() {
    return folder.resolve("party.keys");
  }

  /** The names of a node's parties, one a line, which the node keeps for the command line. */
  public Path partiesFile() {
    return folder.resolve("parties.txt");
  }

  /** The id of a node's log, so that commands need not open its keys. */
  public Path logIdFile() {
    return folder.resolve("log.id");
  }

  public Path pidFile() {
    return folder.resolve("pid");
  }

  public Path tokensFile() {
    return folder.resolve("tokens");
  }

  public Path operatorTokenFile() {
    return folder.resolve("operator.token");
  }

  /** The folder of jars with more kinds of contract, which a machine's processes share. */
  public Path addedRules() {
    return folder.resolveSibling("rules");
  }

  public Path data() {
    return folder.resolve("data");
  }

  public Path log() {
    return folder.resolve("output.log");
  }

  public ProcessConfig config() {
    return ProcessConfig.read(configFile());
  }

  /** By its config. If that cannot be read, a node's own files tell, so that its error is shown. */
  public boolean isNode() {
    try {
      return config().role() == ProcessConfig.Role.NODE;
    } catch (ConfigException unreadable) {
      return Files.exists(logIdFile()) || Files.exists(keysFile());
    }
  }

  /** A node's client API, and its console. */
  public LocalApi api() {
    return new LocalApi(config().nodeSettings());
  }

  public Resources resources() {
    return TomlFiles.read(resourcesFile(), Resources.class);
  }

  /** Where it listens, and who must answer there. */
  public Endpoint endpoint() {
    ProcessConfig config = config();
    return new Endpoint(config.listen(), Identity.read(config.identity()).fingerprint());
  }

  /** Where others dial it, as far as its own config tells. */
  public Endpoint card() {
    ProcessConfig config = config();
    Endpoint own = endpoint();
    if (config.node() != null && config.node().address() != null) {
      return new Endpoint(config.node().address(), own.fingerprint());
    }
    if (!EVERY_ADDRESS.contains(config.listen().host())) {
      return own;
    }
    return KnownSeats.of(config).seats().replicas().stream()
        .filter(listed -> listed.fingerprint().equals(own.fingerprint()))
        .findFirst()
        .orElse(own);
  }

  /** Whether its card names a host. */
  boolean isDiallable() {
    return !EVERY_ADDRESS.contains(card().address().host());
  }

  /** Its card, with this host if its own config names none. */
  Endpoint cardOn(String host) {
    Endpoint card = card();
    return EVERY_ADDRESS.contains(card.address().host())
        ? new Endpoint(new Address(host, card.address().port()), card.fingerprint())
        : card;
  }

  public Fingerprint logId() {
    return logKeys().getFirst();
  }

  private List<Fingerprint> logKeys() {
    try {
      return Stream.of(PlainFiles.read(logIdFile()).strip().split("/", 2))
          .map(Fingerprint::parse)
          .toList();
    } catch (ConfigException | IllegalArgumentException e) {
      throw new DeployException(
          logIdFile()
              + " is missing or damaged. 'keelrow upgrade' writes it from the node's keys.");
    }
  }

  void noteLogKeys(List<Identity> keys) {
    TextFiles.write(
        logIdFile(),
        keys.stream().map(key -> key.fingerprint().toString()).collect(Collectors.joining("/")));
  }

  /** Only a node that {@code join} made has one. */
  public Path registrationFile() {
    return folder.resolve("registration.txt");
  }

  /** What a node's keepers must be told. */
  public Served asServed() {
    return Served.withKeys(endpoint().fingerprint(), logKeys(), config().keepers());
  }

  /** Its signature of {@link #asServed}. Throws {@link ConfigException} if its keys do not open. */
  public NameProof signName() {
    ProcessConfig config = config();
    PartyKeys keys = PartyKeys.read(config.nodeSettings().keys());
    Identity identity = Identity.read(config.identity());
    List<Identity> signers =
        Stream.concat(Stream.of(identity), keys.logKeysUnder(identity).stream()).toList();
    return NameProof.sign(asServed(), signers, Instant.now());
  }

  /** The token that acts for every party that it hosts. */
  public String operatorToken() {
    return PrivateFiles.read(operatorTokenFile()).strip();
  }

  /** The names of the parties that it hosts; none unless it is a node. */
  public List<String> parties() {
    return Files.exists(partiesFile()) ? TextFiles.lines(partiesFile()) : List.of();
  }
}
