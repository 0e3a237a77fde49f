package org.keelrow.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemHeader;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.jspecify.annotations.Nullable;

/**
 * A process's TLS key and self-signed certificate, kept together in one PEM file. Peers pin its
 * {@link Fingerprint}, so no authority, name or expiry date plays any part.
 */
public final class Identity {
  private static final Instant NEVER = Instant.parse("9999-12-31T23:59:59Z");

  /**
   * A block that holds the file of the identity before, or a blank line if that is lost. It comes
   * first, so that a release which knows no change of identity refuses the file.
   */
  private static final String PREDECESSOR = "KEELROW PREVIOUS IDENTITY";

  /** A header of that block, for each identity under which the ledger had listed the node. */
  private static final String LISTED = "Listed";

  private final PrivateKey privateKey;
  private final X509Certificate certificate;
  private final Fingerprint fingerprint;

  private Identity(PrivateKey privateKey, byte[] certificate) throws CertificateException {
    this.privateKey = privateKey;
    this.certificate =
        (X509Certificate)
            CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(certificate));
    this.fingerprint = Fingerprint.of(this.certificate);
  }

  /**
   * @param hosts the names and addresses that its certificate is for, if it is to serve HTTPS
   */
  public static Identity generate(String... hosts) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      X500Name name = new X500Name("CN=keelrow");
      var builder =
          new JcaX509v3CertificateBuilder(
              name,
              BigInteger.ONE,
              Date.from(Instant.EPOCH),
              Date.from(NEVER),
              name,
              pair.getPublic());
      if (hosts.length > 0) {
        builder.addExtension(Extension.subjectAlternativeName, false, alternativeNames(hosts));
      }
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate());
      return new Identity(pair.getPrivate(), builder.build(signer).getEncoded());
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("cannot make a TLS identity", e);
    }
  }

  public static Identity read(Path file) {
    try (PemReader reader = new PemReader(new StringReader(PrivateFiles.read(file)))) {
      PemObject key = reader.readPemObject();
      if (key != null && key.getType().equals(PREDECESSOR)) {
        key = reader.readPemObject();
      }
      PemObject certificate = reader.readPemObject();
      if (key == null || certificate == null) {
        throw new ConfigException(file, "must hold a PEM private key and then its certificate");
      }
      return new Identity(
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key.getContent())),
          certificate.getContent());
    } catch (GeneralSecurityException | IOException | IllegalStateException e) {
      throw new ConfigException(file, "is not an identity file: " + e.getMessage());
    }
  }

  /**
   * The text of the identity that a file's is replacing. It is blank if that one is lost, and null
   * if the file is of no change.
   */
  public static @Nullable String predecessorIn(Path file) {
    PemObject block = predecessorBlock(file);
    return block == null ? null : new String(block.getContent(), US_ASCII);
  }

  /** What {@link #writeSucceeding} was told that the ledger listed. */
  public static List<Fingerprint> listedIn(Path file) {
    PemObject block = predecessorBlock(file);
    List<?> headers = block == null ? List.of() : block.getHeaders();
    return headers.stream().map(each -> Fingerprint.parse(((PemHeader) each).getValue())).toList();
  }

  private static @Nullable PemObject predecessorBlock(Path file) {
    try (PemReader reader = new PemReader(new StringReader(PrivateFiles.read(file)))) {
      PemObject first = reader.readPemObject();
      return first != null && first.getType().equals(PREDECESSOR) ? first : null;
    } catch (IOException | IllegalStateException e) {
      throw new ConfigException(file, "is not an identity file: " + e.getMessage());
    }
  }

  public void write(Path file) {
    PrivateFiles.write(file, text());
  }

  /** Writes it as the successor of another, which is null if it is lost. */
  public void writeSucceeding(
      @Nullable Identity before, Collection<Fingerprint> listed, Path file) {
    String earlier = before == null ? "\n" : before.text();
    String headers = listed.stream().map(each -> LISTED + ": " + each + "\n").collect(joining());
    PrivateFiles.write(file, pem(PREDECESSOR, headers, earlier.getBytes(US_ASCII)) + text());
  }

  private String text() {
    return pem("PRIVATE KEY", "", privateKey.getEncoded()) + certificatePem();
  }

  public String certificatePem() {
    try {
      return pem("CERTIFICATE", "", certificate.getEncoded());
    } catch (CertificateException e) {
      throw new IllegalStateException("cannot encode the certificate", e);
    }
  }

  public Fingerprint fingerprint() {
    return fingerprint;
  }

  public PrivateKey privateKey() {
    return privateKey;
  }

  public X509Certificate certificate() {
    return certificate;
  }

  private static GeneralNames alternativeNames(String... hosts) {
    return new GeneralNames(
        Stream.of(hosts)
            .map(host -> host.replaceAll("[\\[\\]]", ""))
            .distinct()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new));
  }

  private static String pem(String type, String headers, byte[] content) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + type + "-----\n" + headers + body + "\n-----END " + type + "-----\n";
  }
}
