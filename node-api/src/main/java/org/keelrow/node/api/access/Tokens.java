package org.keelrow.node.api.access;

import static java.util.stream.Collectors.toMap;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.Problem;
import org.keelrow.net.Warnings;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.protocol.crypto.Hash;
import org.slf4j.LoggerFactory;

/**
 * A node's tokens. The file holds only their hashes; a secret is 256 random bits, so a plain
 * SHA-256 is enough. This copy's operator's token is in a file beside it, for the operator's own
 * tools to read. A change holds at once, whether or not the file can be written.
 */
public final class Tokens {
  public static final String OPERATOR_FILE = "operator.token";
  static final String REPLACED_FILE = "operator.replaces";

  private static final String HEADER = "keelrow-tokens 2";
  private static final String FIRST_HEADER = "keelrow-tokens 1";
  private static final Pattern LINE =
      Pattern.compile(
          "(?s)([0-9a-f]{64})\t(READ_ONLY|TRADING|ADMIN|MONITOR)\t([^\t]*)"
              + "\t(\\d{0,11})\t(\\d{1,16})\t(true|false)\t(.*)");
  private static final long USUAL_LIMIT = 100_000_00;
  private static final Duration USUAL_LIFE = Duration.ofDays(90);
  private static final Duration LONGEST_LIFE = Duration.ofDays(3650);
  private static final Duration WARNING = Duration.ofDays(7);
  private static final int MAX_TOKENS = 100_000;
  private static final int MAX_LABEL = 100;
  private static final int SHORTEST_SECRET = 32;
  private static final int ID_DIGITS = 16;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final AccessToken OPERATOR =
      AccessToken.newBuilder().setId("operator").setRole(Role.OPERATOR).build();
  private static final Warnings WARNINGS = new Warnings(LoggerFactory.getLogger(Tokens.class));

  private final Path file;
  private final OperatorLineage lineage;
  private volatile Runnable catchUp = () -> {};
  private volatile Runnable onUnknown = () -> {};
  private final Map<Hash, Caller> operators = new ConcurrentHashMap<>();
  private volatile Hash ownOperator;

  /** From the deletion of the operator's file until a new one may be written. */
  private volatile boolean awaitsOperator;

  private volatile boolean unwritten;
  private volatile Map<Hash, Caller> issued = Map.of();
  private volatile Map<String, Caller> byId = Map.of();

  /** For a node with no standby. */
  public Tokens(Path file) {
    this(file, false);
  }

  public Tokens(Path file, boolean isPaired) {
    this.file = file;
    this.lineage = new OperatorLineage(file);
    Path operatorFile = file.resolveSibling(OPERATOR_FILE);
    boolean isNew = Files.notExists(operatorFile);
    String secret = isNew ? newSecret() : readSecret(operatorFile);
    ownOperator = hashOf(secret);
    // The other copy would still take the deleted token.
    awaitsOperator = isNew && isPaired && lineage.hadAToken();
    lineage.onBoot(idOf(ownOperator), isNew, isPaired);
    if (isNew && !awaitsOperator) {
      PrivateFiles.write(operatorFile, secret + "\n");
    }
    operators.put(ownOperator, callerWith(OPERATOR));
    Map<Hash, AccessToken> stored = Files.notExists(file) ? Map.of() : read(file);
    Map<Hash, Caller> callers = new LinkedHashMap<>();
    stored.forEach((hash, token) -> callers.put(hash, callerWith(token)));
    use(callers);
  }

  /** Throws {@link ConfigException} if a start would refuse these files. It writes nothing. */
  public static void check(Path file) {
    if (Files.exists(file.resolveSibling(OPERATOR_FILE))) {
      var _ = readSecret(file.resolveSibling(OPERATOR_FILE));
    }
    if (Files.exists(file)) {
      var _ = read(file);
    }
  }

  /**
   * For a new folder, so that to delete its operator's token before its first start revokes that.
   */
  public static void noteCopied(Path file) {
    Path operatorFile = file.resolveSibling(OPERATOR_FILE);
    if (Files.exists(operatorFile)) {
      try {
        new OperatorLineage(file).onInForce(idOf(hashOf(readSecret(operatorFile))));
      } catch (ConfigException damaged) {
        new OperatorLineage(file).replaceAny(); // Nobody can tell which token it had.
      }
    }
  }

  /** Gives a node that is down a new operator's token, which revokes every earlier one. */
  public static void renewOperator(Path file) {
    // In the other order, a crash would let the old token overrule the log.
    PrivateFiles.write(file.resolveSibling(OPERATOR_FILE), newSecret() + "\n");
    new OperatorLineage(file).replaceAny();
  }

  private static String readSecret(Path operatorFile) {
    String secret = PrivateFiles.read(operatorFile).strip();
    if (secret.length() < SHORTEST_SECRET) {
      throw new ConfigException(operatorFile, "a token is at least 32 characters");
    }
    return secret;
  }

  /** Has this run before every check of a token. */
  public void beforeEachCheck(Runnable catchUp) {
    this.catchUp = catchUp;
  }

  /** Has this run before an unknown or expired token is refused. It may throw another error. */
  public void beforeRefusing(Runnable onUnknown) {
    this.onUnknown = onUnknown;
  }

  /** Takes a token that the node's other copy made. */
  synchronized void adopt(Hash hash, AccessToken token) {
    if (token.getRole() == Role.OPERATOR) {
      operators.putIfAbsent(hash, callerWith(OPERATOR));
      return;
    }
    Map<Hash, Caller> next = new LinkedHashMap<>(issued);
    next.put(hash, callerWith(token));
    save(next);
  }

  /** Of a token's secret. */
  Optional<Hash> hashOfId(String id) {
    return Stream.concat(Stream.of(ownOperator), issued.keySet().stream())
        .filter(hash -> idOf(hash).equals(id))
        .findAny();
  }

  /** Unlike the one that callers see, it differs for each secret. */
  String operatorId() {
    return idOf(ownOperator);
  }

  OperatorLineage lineage() {
    return lineage;
  }

  /** Whether the operator's file was deleted, which stops every operator's token here at once. */
  synchronized boolean awaitsOperator() {
    awaitsOperator |= Files.notExists(file.resolveSibling(OPERATOR_FILE));
    if (awaitsOperator) {
      operators.values().forEach(Caller::revoke);
      operators.clear();
    }
    return awaitsOperator;
  }

  public @Nullable Problem unsavedRevocation() {
    return awaitsOperator
        ? Problem.warning(
            "token_unsaved",
            "has no %s until it serves and has saved the old token's revocation: if its other copy serves, delete the file there too, unless you have done so"
                .formatted(OPERATOR_FILE))
        : null;
  }

  /** Gives this copy a new operator's token. */
  synchronized void replaceOperator() {
    Optional.ofNullable(operators.remove(ownOperator)).ifPresent(Caller::revoke);
    String secret = newSecret();
    PrivateFiles.write(file.resolveSibling(OPERATOR_FILE), secret + "\n");
    ownOperator = hashOf(secret);
    adopt(ownOperator, OPERATOR);
    awaitsOperator = false;
  }

  private Caller callerWith(AccessToken token) {
    return new Caller(token, () -> catchUp.run(), this::anyWithId);
  }

  private static String idOf(Hash hash) {
    return hash.toString().substring(0, ID_DIGITS);
  }

  /** Takes the value of an {@code Authorization} header. */
  public Caller authenticate(@Nullable String header) {
    String scheme = "Bearer ";
    if (header == null || !header.regionMatches(true, 0, scheme, 0, scheme.length())) {
      throw new ApiError(
          ErrorCode.UNAUTHENTICATED, "send the header 'Authorization: Bearer TOKEN'");
    }
    Hash hash = hashOf(header.substring(scheme.length()).strip());
    catchUp.run();
    Caller caller =
        awaitsOperator ? issued.get(hash) : operators.getOrDefault(hash, issued.get(hash));
    if (caller == null || (caller.hasExpired() && !caller.isStopped())) {
      onUnknown.run();
    }
    if (caller == null) {
      throw new ApiError(ErrorCode.UNAUTHENTICATED, "the token is unknown or revoked");
    }
    caller.requireValid();
    return caller;
  }

  /** Returns the token with its secret, which is not kept. */
  synchronized AccessToken create(AccessToken wanted) {
    Role role = wanted.getRole();
    Inputs.require(isIssuable(role), "role must be READ_ONLY, TRADING, ADMIN or MONITOR");
    Inputs.require(issued.size() < MAX_TOKENS, "a node has at most 100,000 tokens");
    String secret = newSecret();
    Hash hash = hashOf(secret);
    String label = Inputs.text("label", wanted.getLabel(), MAX_LABEL);
    AccessToken.Builder usual =
        describe(hash, role, wanted.getParty(), label).setExpiresAt(after(USUAL_LIFE));
    AccessToken token = changed(usual, wanted);
    adopt(hash, token);
    return token.toBuilder().setSecret(secret).build();
  }

  /** What a token would be after a change. */
  AccessToken afterChange(AccessToken change) {
    Caller caller = find(change.getId());
    Inputs.require(!caller.isStopped(), "this token is being revoked; revoke it again");
    Inputs.require(
        change.getRole() == Role.ROLE_UNSPECIFIED
            && change.getParty().isEmpty()
            && change.getLabel().isEmpty(),
        "only a token's lifetime and limits can change");
    return changed(caller.token().toBuilder(), change);
  }

  synchronized void replace(AccessToken next) {
    find(next.getId()).change(next);
    save(issued);
  }

  private static AccessToken changed(AccessToken.Builder token, AccessToken change) {
    Inputs.require(change.getExpiresAt().isEmpty(), "give lifetime_ms, not expires_at");
    Inputs.require(
        token.getRole() == Role.TRADING || !(change.hasDailyLimit() || change.hasAnyPrice()),
        "only a TRADING token has limits");
    if (change.hasLifetimeMs()) {
      long ms = Inputs.range("lifetime_ms", change.getLifetimeMs(), 0, LONGEST_LIFE.toMillis());
      token.setExpiresAt(ms == 0 ? "" : after(Duration.ofMillis(ms)));
    }
    if (change.hasDailyLimit()) {
      token.setDailyLimit(Inputs.cents("daily_limit", change.getDailyLimit()));
    }
    if (change.hasAnyPrice()) {
      token.setAnyPrice(change.getAnyPrice());
    }
    return token.build();
  }

  private static String after(Duration life) {
    return Instant.now().plus(life).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  Caller find(String id) {
    Caller caller = withId(id);
    if (caller == null) {
      throw new ApiError(ErrorCode.NOT_FOUND, "no token has id " + Inputs.quoted(id));
    }
    return caller;
  }

  /** Revokes a token, but keeps it listed, with this mark as its expiry. Returns it as it was. */
  synchronized AccessToken stop(String id, String mark) {
    Caller caller = find(id);
    AccessToken before = caller.token();
    caller.revoke();
    caller.change(before.toBuilder().setExpiresAt(mark).build());
    unwritten = true;
    return before;
  }

  synchronized void remove(String id) {
    Map<Hash, Caller> next = new LinkedHashMap<>(issued);
    next.values().removeIf(caller -> caller.token().getId().equals(id));
    if (withId(id) instanceof Caller caller) {
      caller.revoke();
      save(next);
    }
    for (Hash hash : operators.keySet()) {
      if (idOf(hash).equals(id)) {
        operators.remove(hash).revoke();
      }
    }
  }

  List<AccessToken> all() {
    return issued.values().stream().map(Caller::token).toList();
  }

  /** Null for the operator's, and for one that is revoked. */
  @Nullable Caller withId(String id) {
    return byId.get(id);
  }

  /** The same, but it finds the operator's too, as this copy's own. */
  public @Nullable Caller anyWithId(String id) {
    return id.equals(OPERATOR.getId()) ? operators.get(ownOperator) : withId(id);
  }

  public Map<String, Caller> byId() {
    return byId;
  }

  private void use(Map<Hash, Caller> next) {
    issued = next;
    byId =
        next.values().stream().collect(toMap(one -> one.token().getId(), one -> one, (a, _) -> a));
  }

  /** It says nothing of a token's last day, so that short-lived ones raise no alert. */
  public @Nullable Problem expiring() {
    long now = System.currentTimeMillis();
    long count =
        issued.values().stream()
            .map(one -> Duration.ofMillis(one.expiresAtMs() - now))
            .filter(left -> left.toDays() > 0 && left.compareTo(WARNING) < 0)
            .count();
    return count == 0
        ? null
        : Problem.warning("token_expiring", "has tokens that expire within a week: " + count);
  }

  private void save(Map<Hash, Caller> next) {
    use(next);
    unwritten = true;
    writeIfBehind();
  }

  synchronized void writeIfBehind() {
    try {
      if (unwritten) {
        write();
      }
    } catch (RuntimeException failure) {
      WARNINGS.warn("Cannot write {} yet: {}", file, failure.toString());
    }
  }

  private void write() {
    StringBuilder text = new StringBuilder(HEADER).append('\n');
    issued.forEach(
        (hash, caller) -> {
          AccessToken token = caller.token();
          text.append(
              "%s\t%s\t%s\t%s\t%s\t%s\t%s\n"
                  .formatted(
                      hash,
                      token.getRole(),
                      token.getParty(),
                      token.getExpiresAt().isEmpty() ? "" : caller.expiresAtMs() / 1000,
                      token.getDailyLimit(),
                      token.getAnyPrice(),
                      token.getLabel()));
        });
    PrivateFiles.write(file, text.toString());
    unwritten = false;
  }

  private static Map<Hash, AccessToken> read(Path file) {
    List<String> lines = PrivateFiles.read(file).lines().toList();
    boolean first = !lines.isEmpty() && lines.getFirst().equals(FIRST_HEADER);
    if (!first && (lines.isEmpty() || !lines.getFirst().equals(HEADER))) {
      throw new ConfigException(file, "the first line must be '" + HEADER + "'");
    }
    Map<Hash, AccessToken> tokens = new LinkedHashMap<>();
    for (int i = 1; i < lines.size(); i++) {
      Matcher line = LINE.matcher(first ? upgraded(lines.get(i)) : lines.get(i));
      if (!line.matches()) {
        throw new ConfigException(file, "line " + (i + 1) + " is not a token");
      }
      Hash hash = Hash.parse(line.group(1));
      var token = describe(hash, Role.valueOf(line.group(2)), line.group(3), line.group(7));
      if (!line.group(4).isEmpty()) {
        token.setExpiresAt(Instant.ofEpochSecond(Long.parseLong(line.group(4))).toString());
      }
      if (token.getRole() == Role.TRADING) {
        token.setDailyLimit(Long.parseLong(line.group(5)));
        token.setAnyPrice(Boolean.parseBoolean(line.group(6)));
      }
      tokens.put(hash, token.build());
    }
    return tokens;
  }

  /** A token from the first format never expires, and has the usual limits. */
  private static String upgraded(String line) {
    return line.replaceFirst("^([^\t]*\t){3}", "$0\t" + USUAL_LIMIT + "\tfalse\t");
  }

  private static boolean isIssuable(Role role) {
    return Set.of(Role.READ_ONLY, Role.TRADING, Role.ADMIN, Role.MONITOR).contains(role);
  }

  private static AccessToken.Builder describe(Hash hash, Role role, String party, String label) {
    AccessToken.Builder token =
        AccessToken.newBuilder().setId(idOf(hash)).setRole(role).setParty(party).setLabel(label);
    return role == Role.TRADING ? token.setDailyLimit(USUAL_LIMIT).setAnyPrice(false) : token;
  }

  private static String newSecret() {
    byte[] bits = new byte[32];
    RANDOM.nextBytes(bits);
    return HexFormat.of().formatHex(bits);
  }

  private static Hash hashOf(String secret) {
    return Hash.of(secret.getBytes(StandardCharsets.UTF_8));
  }
}
