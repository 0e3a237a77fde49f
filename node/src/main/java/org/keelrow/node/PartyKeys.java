package org.keelrow.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.ConfigException;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Signer;

/** A node's keys file: a signing key for each party, and the key that seals and signs its log. */
public final class PartyKeys {
  private static final String LOG = "log ";
  private static final String SECOND = "log-2 ";

  private final Path file;
  private final Map<Blob, Signer> signers = new LinkedHashMap<>();
  private final Map<String, Identity> logKeys = new HashMap<>();

  private PartyKeys(Path file) {
    this.file = file;
  }

  /** Skips blank lines and those after a #. Each mistake is a {@link ConfigException}. */
  public static PartyKeys read(Path file) {
    return parse(file, EncryptedText.read(file, EncryptedText.passphraseFile()));
  }

  /** The same, from that file's text in clear. */
  public static PartyKeys parse(Path file, String text) {
    List<String> lines = text.lines().map(String::strip).toList();
    if (lines.stream().filter(PartyKeys::isSigningKey).count() > Request.Follow.MAX_ACCOUNTS) {
      throw new ConfigException(
          file, "a node has at most 200,000 keys, since its keepers defend no more accounts");
    }
    PartyKeys keys = new PartyKeys(file);
    for (int i = 0; i < lines.size(); i++) {
      if (isSigningKey(lines.get(i))) {
        keys.addSigner(i + 1, lines.get(i));
      } else if (isLogKey(lines.get(i))) {
        keys.addLogKey(i + 1, lines.get(i));
      }
    }
    return keys;
  }

  /** The line of the file that holds this key of a log. */
  public static String lineOf(Identity logKey) {
    return line(LOG, logKey);
  }

  /** The lines for a log whose first key is the node's identity too. */
  public static String linesOf(Identity first, Identity second) {
    return line(LOG, first) + "\n" + line(SECOND, second);
  }

  /** By public key, in the order of the file. */
  public Map<Blob, Signer> signers() {
    return signers;
  }

  public boolean hasLogKey() {
    return logKeys.containsKey(LOG);
  }

  /** Throws {@link ConfigException} if the file has none. */
  public Identity logKey() {
    Identity logKey = logKeys.get(LOG);
    if (logKey == null) {
      throw new ConfigException(
          file,
          "has no line that starts with 'log', which is the key to the node's records. Restore it"
              + " from the backup. If it is of 0.6.0 or earlier, run 'keelrow upgrade'");
    }
    return logKey;
  }

  /** The log's keys that are in use. The second is, once the first is not the node's identity. */
  public List<Identity> logKeysUnder(Identity identity) {
    Identity second = logKeys.get(SECOND);
    return second == null || identity.fingerprint().equals(logKey().fingerprint())
        ? List.of(logKey())
        : List.of(logKey(), second);
  }

  private static String line(String name, Identity key) {
    return name + Base64.getEncoder().encodeToString(key.text().getBytes(US_ASCII));
  }

  private void addSigner(int number, String line) {
    if (line.length() != 64 || !line.chars().allMatch(HexFormat::isHexDigit)) {
      throw new ConfigException(file, "line " + number + " is not a key of 64 hex digits");
    }
    Signer signer = Ed25519.SCHEME.signer(HexFormat.of().parseHex(line));
    signers.put(signer.publicKey(), signer);
  }

  private void addLogKey(int number, String line) {
    String name = line.startsWith(LOG) ? LOG : SECOND;
    if (logKeys.containsKey(name)) {
      throw new ConfigException(
          file, "line " + number + " is a second key of a log, and a node has one");
    }
    try {
      byte[] text = Base64.getDecoder().decode(line.substring(name.length()));
      logKeys.put(name, Identity.parse(new String(text, US_ASCII)));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file, "line " + number + " is not the key of a log");
    }
  }

  private static boolean isSigningKey(String line) {
    return !line.isEmpty() && !line.startsWith("#") && !isLogKey(line);
  }

  private static boolean isLogKey(String line) {
    return line.startsWith(LOG) || line.startsWith(SECOND);
  }
}
