package org.keelrow.net;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a ledger replica, a keeper or a node is told at its start. In the TOML file,
 * paths are relative to the file; here they are absolute.
 *
 * @param role one of "ledger", "keeper" and "node"
 * @param name what the process is called
 * @param listen where it accepts other processes. A node with port 0 is called through relays.
 * @param identity the file of its TLS key and certificate, with mode 600
 * @param genesis the file of the network's encoded genesis
 * @param data the folder of its state, which holds no key
 * @param proxy a SOCKS5 proxy for all its outgoing connections
 * @param threads how many cores it should spread its work over; 0 or absent is 1
 * @param ledger every replica of the ledger, in the same order in every config
 * @param keepers the four or six keepers that a node is to have. Its log moves to this list by
 *     itself. At a keeper, the new cards of other keepers that have moved, which {@code keeper
 *     replace} writes.
 * @param serves the nodes that a keeper serves, beside those that it admits by itself. A change
 *     needs no restart, and deletes no records.
 * @param node what only a node needs
 * @param monitor where it serves its health and metrics, if not at a free port on loopback
 * @param seat a replica's number, if that is not its place in {@code ledger}
 * @param archiveDays for how long a replica keeps the ledger's history, if not for good
 * @param standby a node's other copy, whichever of the two serves
 */
public record ProcessConfig(
    @JsonProperty(required = true) Role role,
    @JsonProperty(required = true) String name,
    @JsonProperty(required = true) Address listen,
    @JsonProperty(required = true) Path identity,
    @JsonProperty(required = true) Path genesis,
    @JsonProperty(required = true) Path data,
    @Nullable Address proxy,
    int threads,
    List<Endpoint> ledger,
    List<Endpoint> keepers,
    List<Served> serves,
    @Nullable NodeSettings node,
    @Nullable Address monitor,
    @Nullable Integer seat,
    @JsonProperty("archive_days") @Nullable Integer archiveDays,
    @Nullable OtherCopy standby) {

  public enum Role {
    @JsonProperty("ledger")
    LEDGER,
    @JsonProperty("keeper")
    KEEPER,
    @JsonProperty("node")
    NODE
  }

  /**
   * A node that a keeper serves.
   *
   * @param fingerprint the fingerprint of the node's TLS identity
   * @param log the id of its log, if that is not the same
   * @param secondKey the key to which that log has moved from the one that is its id, if any
   * @param keepers whom to ask for the log, if the keeper has lost its own list of them. The log
   *     says who votes.
   * @param quotaMb the most disk that its records may take, if there is such a limit
   */
  public record Served(
      @JsonProperty(required = true) Fingerprint fingerprint,
      @Nullable Fingerprint log,
      @JsonProperty("second_key") @Nullable Fingerprint secondKey,
      List<Endpoint> keepers,
      @JsonProperty("quota_mb") @Nullable Integer quotaMb) {
    public Served {
      require(quotaMb == null || quotaMb > 0, "quota_mb must be positive");
    }

    public Served(Fingerprint fingerprint, List<Endpoint> keepers) {
      this(fingerprint, keepers, null);
    }

    public Served(Fingerprint fingerprint, List<Endpoint> keepers, @Nullable Integer quotaMb) {
      this(fingerprint, null, keepers, quotaMb);
    }

    public Served(
        Fingerprint fingerprint,
        @Nullable Fingerprint log,
        List<Endpoint> keepers,
        @Nullable Integer quotaMb) {
      this(fingerprint, log, null, keepers, quotaMb);
    }

    /** From the fingerprints of one or two keys of its log. */
    public static Served withKeys(
        Fingerprint node, List<Fingerprint> keys, List<Endpoint> keepers) {
      return new Served(node, keys.getFirst(), keys.size() > 1 ? keys.get(1) : null, keepers, null);
    }

    public List<Fingerprint> logKeys() {
      return secondKey == null ? List.of(logId()) : List.of(logId(), secondKey);
    }

    public Fingerprint logId() {
      return log == null ? fingerprint : log;
    }

    public Served withKeepers(List<Endpoint> others) {
      return new Served(fingerprint, log, secondKey, others, quotaMb);
    }

    public Served withQuota(@Nullable Integer megabytes) {
      return new Served(fingerprint, log, secondKey, keepers, megabytes);
    }
  }

  /**
   * @param api where the client API listens
   * @param tokens the file of the API's access tokens
   * @param keys a private file with one hex Ed25519 seed a line, one for each hosted party, and the
   *     key of its log
   * @param policy the starting policy of its parties, by field name; absent fields keep defaults
   * @param tls the API's certificate and key, which are required unless {@code api} is a loopback
   *     address
   * @param archive where release 0.6 or earlier kept old events, if not beside the data folder
   * @param lostSegments the numbers of segments of its history that it is to stop waiting for
   * @param address what other nodes dial, if that is not {@code listen}
   */
  @JsonIgnoreProperties("keep_events") // Of release 0.6 and earlier.
  public record NodeSettings(
      @JsonProperty(required = true) Address api,
      @JsonProperty(required = true) Path tokens,
      @JsonProperty(required = true) Path keys,
      Map<String, Object> policy,
      @Nullable ApiTls tls,
      @Nullable Path archive,
      @JsonProperty("lost_segments") @Nullable List<Long> lostSegments,
      @Nullable Address address) {
    public NodeSettings {
      lostSegments = lostSegments == null || lostSegments.isEmpty() ? null : lostSegments;
    }

    public NodeSettings(
        Address api, Path tokens, Path keys, Map<String, Object> policy, @Nullable ApiTls tls) {
      this(api, tokens, keys, policy, tls, null, null, null);
    }
  }

  /**
   * @param address what other nodes dial
   * @param api the URL of its API, if the console is to follow a takeover
   */
  public record OtherCopy(@JsonProperty(required = true) Address address, @Nullable String api) {
    public OtherCopy {
      require(
          api == null || api.matches("https?://[\\w.:\\[\\]-]+"),
          "api must look like https://HOST:PORT");
    }
  }

  /**
   * The files for the client API's TLS.
   *
   * @param certificate the PEM file of the certificate, with its chain
   * @param key the PEM file of its private key, with mode 600
   */
  public record ApiTls(
      @JsonProperty(required = true) Path certificate, @JsonProperty(required = true) Path key) {}

  public ProcessConfig {
    require(threads >= 0 && threads <= 256, "threads must be between 1 and 256");
    require(
        archiveDays == null || archiveDays > 0,
        "archive_days must be at least 1. Leave it out to keep the archive for good");
    require(archiveDays == null || role == Role.LEDGER, "only a replica takes archive_days");
    require(
        seat == null || (seat >= 0 && role == Role.LEDGER),
        "only a replica takes a seat, from 0 up");
    require(standby == null || role == Role.NODE, "only a node takes a standby");
    require(!ledger.isEmpty(), "name at least one [[ledger]] replica");
    require(role != Role.NODE || node != null, "a node needs a [node] table");
    require(
        role != Role.NODE || KeeperCount.canRunOn(keepers),
        "a node needs four or six different [[keepers]]");
    threads = Math.max(threads, 1);
    ledger = List.copyOf(ledger);
    keepers = List.copyOf(keepers);
    serves = List.copyOf(serves);
  }

  /** With an archive that is kept for good. */
  public ProcessConfig(
      Role role,
      String name,
      Address listen,
      Path identity,
      Path genesis,
      Path data,
      @Nullable Address proxy,
      int threads,
      List<Endpoint> ledger,
      List<Endpoint> keepers,
      List<Served> serves,
      @Nullable NodeSettings node,
      @Nullable Address monitor) {
    this(
        role, name, listen, identity, genesis, data, proxy, threads, ledger, keepers, serves, node,
        monitor, null, null, null);
  }

  public ProcessConfig withStandby(@Nullable OtherCopy other) {
    return new ProcessConfig(
        role,
        name,
        listen,
        identity,
        genesis,
        data,
        proxy,
        threads,
        ledger,
        keepers,
        serves,
        node,
        monitor,
        seat,
        archiveDays,
        other);
  }

  public ProcessConfig withLedger(List<Endpoint> replicas, @Nullable Integer ownSeat) {
    return new ProcessConfig(
        role,
        name,
        listen,
        identity,
        genesis,
        data,
        proxy,
        threads,
        replicas,
        keepers,
        serves,
        node,
        monitor,
        ownSeat,
        archiveDays,
        standby);
  }

  /** Reads a file, or throws {@link ConfigException}. */
  public static ProcessConfig read(Path file) {
    return TomlFiles.read(file, ProcessConfig.class);
  }

  public void write(Path file) {
    TomlFiles.write(file, this);
  }

  /** The {@code [node]} table, which a config with the role of node always has. */
  public NodeSettings nodeSettings() {
    return Objects.requireNonNull(node, "not the config of a node");
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }
}
