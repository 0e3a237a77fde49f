package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.KEM;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.keelrow.deploy.Custodian.Card;
import org.keelrow.net.PrivateFiles;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/**
 * A secret that any two of three custodians can open, and no one of them. It is under AES-GCM with
 * a random key. For each pair that key is split by XOR, and a half is encrypted to each of the two
 * with DHKEM. See journal/custody.md.
 */
public final class CustodyFile {
  /** Only ever appended to. */
  public enum Kind {
    BACKUP,
    TREASURY
  }

  private static final String HEADER = "keelrow-custody";
  private static final String FORMAT = "1";
  private static final int CUSTODIANS = 3;
  private static final int MAX_BYTES = 64 << 20;
  private static final int MAX_PART = 1024;

  /** One half of the key, for one custodian. */
  private record Half(Blob encapsulation, Blob sealed) {}

  private final Path file;
  private final Kind kind;
  private final Blob label;
  private final List<Card> cards;

  /** For each custodian in turn, their halves of the pairs with each of the other two. */
  private final List<Half> halves;

  private final Blob body;

  private CustodyFile(
      Path file, Kind kind, Blob label, List<Card> cards, List<Half> halves, Blob body) {
    this.file = file;
    this.kind = kind;
    this.label = label;
    this.cards = cards;
    this.halves = halves;
    this.body = body;
  }

  /**
   * Leaves a file only if it reads back, and its key opens it.
   *
   * @param label anyone can read it, but the file opens only with it unchanged
   */
  static void write(Path file, Kind kind, Blob label, List<Card> cards, byte[] secret)
      throws IOException {
    requireThree(cards);
    byte[] key = Keys.random();
    Half[] halves = new Half[CUSTODIANS * (CUSTODIANS - 1)];
    try {
      for (int one = 0; one < CUSTODIANS; one++) {
        for (int other = one + 1; other < CUSTODIANS; other++) {
          byte[] half = Keys.random();
          halves[placeOf(one, other)] = encrypt(half, cards.get(one));
          halves[placeOf(other, one)] = encrypt(xor(key, half), cards.get(other));
        }
      }
      Out out = head(kind, label, cards, List.of(halves));
      out.put(new Blob(gcm(Cipher.ENCRYPT_MODE, aes(key), out.toBytes(), secret)));
      PrivateFiles.write(
          file,
          String.join(" ", HEADER, FORMAT, Base64.getEncoder().encodeToString(out.toBytes()))
              + "\n");
      var _ = at(file, kind).openWith(key);
    } catch (GeneralSecurityException e) {
      Files.deleteIfExists(file);
      throw new DeployException("Nothing was written, since it would not open: " + e.getMessage());
    }
  }

  public static void requireThree(List<Card> cards) {
    if (cards.size() != CUSTODIANS
        || cards.stream().map(Card::key).distinct().count() != CUSTODIANS
        || cards.stream().map(Card::name).distinct().count() != CUSTODIANS) {
      throw new DeployException(
          "Give the cards of three custodians, with different names and keys.");
    }
  }

  public static boolean isOne(Path file) {
    return textOf(file).stripLeading().startsWith(HEADER);
  }

  public static CustodyFile at(Path file, Kind wanted) {
    String[] words = textOf(file).strip().split("\\s+", -1);
    if (words.length != 3 || !words[0].equals(HEADER) || !words[1].equals(FORMAT)) {
      throw new DeployException(file + " is not a file for custodians, in format " + FORMAT + ".");
    }
    CustodyFile found;
    try {
      found = In.decode(Base64.getDecoder().decode(words[2]), in -> parse(file, in));
    } catch (IllegalArgumentException | Malformed | DeployException _) {
      throw new DeployException(file + " is damaged.");
    }
    if (found.kind != wanted) {
      throw new DeployException(
          file
              + (wanted == Kind.BACKUP
                  ? " is a treasury, whose key never goes to a node."
                  : " is a node's backup, and no treasury."));
    }
    return found;
  }

  private static CustodyFile parse(Path file, In in) {
    Kind kind = in.choice(Kind.values());
    Blob label = Blob.read(in, MAX_PART);
    List<Card> cards = new ArrayList<>();
    List<Half> halves = new ArrayList<>();
    while (cards.size() < CUSTODIANS) {
      cards.add(Card.parse(in.text(MAX_PART)));
    }
    while (halves.size() < CUSTODIANS * (CUSTODIANS - 1)) {
      halves.add(new Half(Blob.read(in, MAX_PART), Blob.read(in, MAX_PART)));
    }
    return new CustodyFile(file, kind, label, List.copyOf(cards), halves, Blob.read(in, MAX_BYTES));
  }

  /** Empty if it is too large to be of use. */
  static String textOf(Path file) {
    if (!Files.isRegularFile(file)) {
      throw new DeployException("There is no file " + file + ".");
    }
    try {
      return Files.size(file) > MAX_BYTES
          ? ""
          : new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }

  public List<Card> cards() {
    return cards;
  }

  Blob label() {
    return label;
  }

  byte[] open(List<Custodian> two) {
    requireTwoOf(cards, two.stream().map(Custodian::card).toList());
    try {
      return openWith(
          xor(halfOf(two.getFirst(), two.getLast()), halfOf(two.getLast(), two.getFirst())));
    } catch (GeneralSecurityException _) {
      throw new DeployException(file + " is damaged, or has been changed.");
    }
  }

  public static void requireTwoOf(List<Card> all, List<Card> present) {
    String needs =
        "It needs two of %s, %s and %s."
            .formatted(all.get(0).name(), all.get(1).name(), all.get(2).name());
    for (Card card : present) {
      if (!all.contains(card)) {
        throw new DeployException("That key of " + card.name() + " does not open it. " + needs);
      }
    }
    if (present.size() != 2 || present.getFirst().equals(present.getLast())) {
      throw new DeployException(needs + " Give --custodian for each of the two.");
    }
  }

  private byte[] openWith(byte[] key) throws GeneralSecurityException {
    return gcm(
        Cipher.DECRYPT_MODE, aes(key), head(kind, label, cards, halves).toBytes(), body.bytes());
  }

  private byte[] halfOf(Custodian one, Custodian other) throws GeneralSecurityException {
    Half half = halves.get(placeOf(cards.indexOf(one.card()), cards.indexOf(other.card())));
    SecretKey shared =
        KEM.getInstance("DHKEM").newDecapsulator(one.key()).decapsulate(half.encapsulation.bytes());
    byte[] clear = gcm(Cipher.DECRYPT_MODE, derived(shared), new byte[0], half.sealed.bytes());
    if (clear.length != 32) {
      throw new GeneralSecurityException("not a half of a key");
    }
    return clear;
  }

  private static Half encrypt(byte[] half, Card to) throws GeneralSecurityException {
    KEM.Encapsulated shared = KEM.getInstance("DHKEM").newEncapsulator(to.key()).encapsulate();
    return new Half(
        new Blob(shared.encapsulation()),
        new Blob(gcm(Cipher.ENCRYPT_MODE, derived(shared.key()), new byte[0], half)));
  }

  private static int placeOf(int holder, int partner) {
    return holder * (CUSTODIANS - 1) + (partner < holder ? partner : partner - 1);
  }

  private static Out head(Kind kind, Blob label, List<Card> cards, List<Half> halves) {
    Out out = new Out().choice(kind).put(label);
    cards.forEach(card -> out.text(card.toString()));
    halves.forEach(half -> out.put(half.encapsulation).put(half.sealed));
    return out;
  }

  private static SecretKey derived(SecretKey shared) throws GeneralSecurityException {
    byte[] purpose = (HEADER + " " + FORMAT).getBytes(UTF_8);
    return KDF.getInstance("HKDF-SHA256")
        .deriveKey("AES", HKDFParameterSpec.expandOnly(shared, purpose, 32));
  }

  private static SecretKey aes(byte[] key) {
    return new SecretKeySpec(key, "AES");
  }

  /** Each key is fresh and encrypts one message, so the nonce is fixed. */
  private static byte[] gcm(int mode, SecretKey key, byte[] bound, byte[] input)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(128, new byte[12]));
    cipher.updateAAD(bound);
    return cipher.doFinal(input);
  }

  private static byte[] xor(byte[] one, byte[] other) {
    byte[] both = new byte[one.length];
    for (int at = 0; at < both.length; at++) {
      both[at] = (byte) (one[at] ^ other[at]);
    }
    return both;
  }
}
