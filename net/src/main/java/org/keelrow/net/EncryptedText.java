package org.keelrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Base64;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** A file of secrets under a passphrase, with the platform's PBKDF2 and AES-GCM. */
public final class EncryptedText {
  /** The environment variable that names the file with the passphrase. */
  public static final String PASSPHRASE_VARIABLE = "KEELROW_PASSPHRASE_FILE";

  private static final String HEADER = "keelrow-encrypted";
  private static final String FORMAT = "1";
  private static final int ITERATIONS = 600_000;
  private static final int SHORTEST_PASSPHRASE = 12;
  private static final SecureRandom RANDOM = new SecureRandom();

  private EncryptedText() {}

  /** The file that the environment names, if it names one. */
  public static @Nullable Path passphraseFile() {
    String named = System.getenv(PASSPHRASE_VARIABLE);
    return named == null || named.isEmpty() ? null : Path.of(named);
  }

  /** Replaces a file in one step, and leaves no earlier draft of it in clear. */
  public static void write(Path file, String text, Path passphraseFile) {
    PrivateFiles.write(file, encrypt(text, newPassphrase(passphraseFile)));
    PlainFiles.deleteDrafts(file);
  }

  /** What a file holds that has this text under this passphrase. */
  public static String encrypt(String text, String passphrase) {
    byte[] salt = random(16);
    byte[] nonce = random(12);
    try {
      byte[] sealed =
          cipher(Cipher.ENCRYPT_MODE, composed(passphrase), salt, nonce)
              .doFinal(text.getBytes(UTF_8));
      return String.join(" ", HEADER, FORMAT, base64(salt), base64(nonce), base64(sealed)) + "\n";
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Adds a line in one step. The file stays encrypted, or in clear, as it was. */
  public static void append(Path file, String line, @Nullable Path passphraseFile) {
    String text = read(file, passphraseFile).stripTrailing() + "\n" + line + "\n";
    if (passphraseFile != null && isEncrypted(PrivateFiles.read(file))) {
      write(file, text, passphraseFile);
    } else {
      PrivateFiles.write(file, text);
    }
  }

  /** The text of a private file, which needs the passphrase only if it is encrypted. */
  public static String read(Path file, @Nullable Path passphraseFile) {
    String text = PrivateFiles.read(file);
    if (!isEncrypted(text)) {
      return text;
    }
    return decrypt(
        file,
        text,
        () -> {
          if (passphraseFile == null) {
            throw new ConfigException(
                file,
                "is encrypted: set " + PASSPHRASE_VARIABLE + " to a file with its passphrase");
          }
          return passphrase(passphraseFile);
        });
  }

  public static boolean isEncrypted(String text) {
    return text.contains(HEADER);
  }

  /** Undoes {@link #encrypt}, for the text of this file. */
  public static String decrypt(Path file, String text, Supplier<String> passphrase) {
    String[] words = text.strip().split("\\s+", -1);
    if (words.length != 5 || !words[0].equals(HEADER) || !words[1].equals(FORMAT)) {
      throw new ConfigException(file, "must be all encrypted, in format 1: decrypt it to edit it");
    }
    Base64.Decoder base64 = Base64.getDecoder();
    String given = passphrase.get();
    // Releases up to 0.7.0 encrypted under the passphrase as it was typed.
    for (String form : Stream.of(composed(given), given).distinct().toList()) {
      try {
        Cipher cipher =
            cipher(Cipher.DECRYPT_MODE, form, base64.decode(words[2]), base64.decode(words[3]));
        return new String(cipher.doFinal(base64.decode(words[4])), UTF_8);
      } catch (AEADBadTagException e) {
        // It may be the other form.
      } catch (GeneralSecurityException | IllegalArgumentException e) {
        throw new ConfigException(file, "is damaged");
      }
    }
    throw new ConfigException(file, "has another passphrase, or is damaged");
  }

  /** Its mode is not checked, since a service manager's secrets are often readable by a group. */
  public static String passphrase(Path file) {
    return PlainFiles.read(file).strip();
  }

  /** The same, for something that is yet to be encrypted. */
  public static String newPassphrase(Path file) {
    String passphrase = passphrase(file);
    if (flawOf(passphrase) instanceof String flaw) {
      throw new ConfigException(file, "has a passphrase that " + flaw);
    }
    return passphrase;
  }

  /** Why nothing may be encrypted under a passphrase, if so. */
  public static @Nullable String flawOf(String passphrase) {
    if (lostLetters(passphrase)) {
      return "is not UTF-8 text, so some of its letters were lost";
    }
    return passphrase.length() < SHORTEST_PASSPHRASE
        ? "needs " + SHORTEST_PASSPHRASE + " characters or more"
        : null;
  }

  /** Every byte that is not UTF-8 is read as the same character. */
  public static boolean lostLetters(String passphrase) {
    return passphrase.indexOf('\uFFFD') >= 0;
  }

  /** Keyboards differ in whether a letter with an accent is one character or two. */
  private static String composed(String passphrase) {
    return Normalizer.normalize(passphrase, Normalizer.Form.NFC);
  }

  private static Cipher cipher(int mode, String passphrase, byte[] salt, byte[] nonce)
      throws GeneralSecurityException {
    byte[] key =
        SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
            .generateSecret(new PBEKeySpec(passphrase.toCharArray(), salt, ITERATIONS, 256))
            .getEncoded();
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(128, nonce));
    return cipher;
  }

  private static byte[] random(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
