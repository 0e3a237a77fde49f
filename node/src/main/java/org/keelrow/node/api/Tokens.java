package org.keelrow.node.api;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PrivateFiles;
import org.keelrow.protocol.crypto.Hash;

/**
 * A node's tokens. The file holds only their hashes; a secret is 256 random bits, so a plain
 * SHA-256 is enough. The operator's is in a file beside it, for the operator's own tools to read.
 */
final class Tokens {
  static final String OPERATOR_FILE = "operator.token";

  private static final String HEADER = "keelrow-tokens 1";
  private static final int MAX_TOKENS = 100_000;
  private static final int MAX_LABEL = 100;
  private static final int SHORTEST_SECRET = 32;
  private static final int ID_DIGITS = 16;

  private final Path file;
  private final SecureRandom random = new SecureRandom();
  private final Hash operatorHash;
  private final Caller operator =
      new Caller(AccessToken.newBuilder().setId("operator").setRole(Role.OPERATOR).build());
  private volatile Map<Hash, Caller> issued;

  Tokens(Path file) {
    this.file = file;
    Path operatorFile = file.resolveSibling(OPERATOR_FILE);
    if (Files.notExists(operatorFile)) {
      PrivateFiles.write(operatorFile, newSecret() + "\n");
    }
    String secret = PrivateFiles.read(operatorFile).strip();
    if (secret.length() < SHORTEST_SECRET) {
      throw new ConfigException(operatorFile, "a token is at least 32 characters");
    }
    operatorHash = hashOf(secret);
    issued = Files.notExists(file) ? Map.of() : read(file);
  }

  /** Takes the value of an {@code Authorization} header. */
  Caller authenticate(@Nullable String header) {
    String scheme = "Bearer ";
    if (header == null || !header.regionMatches(true, 0, scheme, 0, scheme.length())) {
      throw new ApiError(
          ErrorCode.UNAUTHENTICATED, "send the header 'Authorization: Bearer TOKEN'");
    }
    Hash hash = hashOf(header.substring(scheme.length()).strip());
    Caller caller = hash.equals(operatorHash) ? operator : issued.get(hash);
    if (caller == null) {
      throw new ApiError(ErrorCode.UNAUTHENTICATED, "the token is unknown or revoked");
    }
    return caller;
  }

  /** Returns the token with its secret, which is not kept. */
  synchronized AccessToken create(String party, Role role, String label) {
    Inputs.require(isIssuable(role), "role must be READ_ONLY, TRADING, ADMIN or MONITOR");
    Inputs.require(issued.size() < MAX_TOKENS, "a node has at most 100,000 tokens");
    String secret = newSecret();
    Hash hash = hashOf(secret);
    AccessToken token = describe(hash, role, party, Inputs.text("label", label, MAX_LABEL));
    Map<Hash, Caller> next = new LinkedHashMap<>(issued);
    next.put(hash, new Caller(token));
    save(next);
    return token.toBuilder().setSecret(secret).build();
  }

  synchronized AccessToken revoke(String id) {
    Caller caller =
        issued.values().stream()
            .filter(one -> one.token().getId().equals(id))
            .findAny()
            .orElseThrow(
                () -> new ApiError(ErrorCode.NOT_FOUND, "no token has id " + Inputs.quoted(id)));
    Map<Hash, Caller> next = new LinkedHashMap<>(issued);
    next.values().remove(caller);
    save(next);
    caller.revoke();
    return caller.token();
  }

  List<AccessToken> all() {
    return issued.values().stream().map(Caller::token).toList();
  }

  private void save(Map<Hash, Caller> next) {
    StringBuilder text = new StringBuilder(HEADER).append('\n');
    next.forEach(
        (hash, caller) -> {
          AccessToken token = caller.token();
          text.append(
              "%s\t%s\t%s\t%s\n"
                  .formatted(hash, token.getRole(), token.getParty(), token.getLabel()));
        });
    PrivateFiles.write(file, text.toString());
    issued = next;
  }

  private static Map<Hash, Caller> read(Path file) {
    List<String> lines = PrivateFiles.read(file).lines().toList();
    if (lines.isEmpty() || !lines.getFirst().equals(HEADER)) {
      throw new ConfigException(file, "the first line must be '" + HEADER + "'");
    }
    Map<Hash, Caller> callers = new LinkedHashMap<>();
    for (int i = 1; i < lines.size(); i++) {
      if (!lines.get(i).matches("(?s)[0-9a-f]{64}\t(READ_ONLY|TRADING|ADMIN|MONITOR)\t.*\t.*")) {
        throw new ConfigException(file, "line " + (i + 1) + " is not a token");
      }
      String[] fields = lines.get(i).split("\t", 4);
      Hash hash = Hash.parse(fields[0]);
      callers.put(hash, new Caller(describe(hash, Role.valueOf(fields[1]), fields[2], fields[3])));
    }
    return callers;
  }

  private static boolean isIssuable(Role role) {
    return Set.of(Role.READ_ONLY, Role.TRADING, Role.ADMIN, Role.MONITOR).contains(role);
  }

  private static AccessToken describe(Hash hash, Role role, String party, String label) {
    return AccessToken.newBuilder()
        .setId(hash.toString().substring(0, ID_DIGITS))
        .setRole(role)
        .setParty(party)
        .setLabel(label)
        .build();
  }

  private String newSecret() {
    byte[] bits = new byte[32];
    random.nextBytes(bits);
    return HexFormat.of().formatHex(bits);
  }

  private static Hash hashOf(String secret) {
    return Hash.of(secret.getBytes(StandardCharsets.UTF_8));
  }
}
