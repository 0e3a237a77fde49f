package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.function.Supplier;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.PrivateFiles;
import org.keelrow.protocol.crypto.Hash;

/** One of the three people of whom any two open a {@link CustodyFile}, with their private key. */
public record Custodian(Card card, PrivateKey key) {
  private static final String HEADER = "keelrow-custodian";
  private static final String FORMAT = "1";
  private static final String CURVE = "X25519";
  private static final String NAME = "[A-Za-z][A-Za-z0-9-]{0,39}";

  /** A custodian's name and public key. Its checksum keeps a slip from locking them out. */
  public record Card(String name, PublicKey key) {
    public static Card parse(String text) {
      String[] parts = text.strip().split(":", -1);
      try {
        if (parts.length == 3 && parts[0].matches(NAME)) {
          var spec = new X509EncodedKeySpec(Base64.getUrlDecoder().decode(parts[1]));
          var card = new Card(parts[0], KeyFactory.getInstance(CURVE).generatePublic(spec));
          if (card.toString().equals(text.strip())) {
            return card;
          }
        }
      } catch (GeneralSecurityException | IllegalArgumentException _) {
        // It is no card.
      }
      throw new DeployException(
          "'" + text + "' is not a whole custodian's card. Copy all that 'custodian new' printed.");
    }

    @Override
    public String toString() {
      String card =
          name + ":" + Base64.getUrlEncoder().withoutPadding().encodeToString(key.getEncoded());
      return card + ":" + Hash.of(card.getBytes(UTF_8)).toString().substring(0, 16);
    }
  }

  public static Custodian generate(String name) {
    if (!name.matches(NAME)) {
      throw new DeployException("A name is a letter and up to 39 more letters, digits or hyphens.");
    }
    try {
      KeyPair pair = KeyPairGenerator.getInstance(CURVE).generateKeyPair();
      return new Custodian(new Card(name, pair.getPublic()), pair.getPrivate());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The card is in clear, so that it can be shown again, and is repeated under the passphrase. */
  public void write(Path file, String passphrase) {
    String secret = card + " " + Base64.getEncoder().encodeToString(key.getEncoded());
    PrivateFiles.write(
        file,
        "%s %s %s\n%s".formatted(HEADER, FORMAT, card, EncryptedText.encrypt(secret, passphrase)));
  }

  public static Card cardIn(Path file) {
    return Card.parse(wordsOf(file)[2]);
  }

  /** Anyone may be able to read the file, as on a memory stick. */
  public static Custodian unlock(Path file, Supplier<String> passphrase) {
    String[] words = wordsOf(file);
    String[] secret = EncryptedText.decrypt(file, words[3], passphrase).split(" ", -1);
    try {
      if (secret.length == 2 && secret[0].equals(words[2])) {
        var spec = new PKCS8EncodedKeySpec(Base64.getDecoder().decode(secret[1]));
        return new Custodian(
            Card.parse(secret[0]), KeyFactory.getInstance(CURVE).generatePrivate(spec));
      }
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      // The passphrase opened something else.
    }
    throw new DeployException(file + " has a card that is not its key's.");
  }

  private static String[] wordsOf(Path file) {
    String[] words = CustodyFile.textOf(file).strip().split("\\s+", 4);
    if (words.length != 4 || !words[0].equals(HEADER) || !words[1].equals(FORMAT)) {
      throw new DeployException(file + " is not a key that 'keelrow custodian new' wrote.");
    }
    return words;
  }

  @Override
  public String toString() {
    return card.name();
  }
}
