package org.keelrow.net;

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
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/**
 * A process's TLS key and self-signed certificate, kept together in one PEM file. Peers pin its
 * {@link Fingerprint}, so no authority, name or expiry date plays any part.
 */
public final class Identity {
  private static final Instant NEVER = Instant.parse("9999-12-31T23:59:59Z");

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
    try {
      return parse(PrivateFiles.read(file));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file, String.valueOf(e.getMessage()));
    }
  }

  /** Reads what {@link #text} gives, or throws {@link IllegalArgumentException}. */
  public static Identity parse(String pem) {
    try (PemReader reader = new PemReader(new StringReader(pem))) {
      PemObject key = reader.readPemObject();
      PemObject certificate = reader.readPemObject();
      if (key == null || certificate == null) {
        throw new IllegalArgumentException("must hold a PEM private key and then its certificate");
      }
      return new Identity(
              KeyFactory.getInstance("EC")
                  .generatePrivate(new PKCS8EncodedKeySpec(key.getContent())),
              certificate.getContent())
          .proven();
    } catch (GeneralSecurityException | IOException | IllegalStateException e) {
      throw new IllegalArgumentException("is not an identity file: " + e.getMessage(), e);
    }
  }

  /** Most damage leaves a key and a certificate that can still be parsed. */
  private Identity proven() throws GeneralSecurityException {
    certificate.verify(certificate.getPublicKey());
    Signature scheme = Signature.getInstance("SHA256withECDSA");
    scheme.initSign(privateKey);
    byte[] signature = scheme.sign();
    scheme.initVerify(certificate.getPublicKey());
    if (!scheme.verify(signature)) {
      throw new GeneralSecurityException("its key does not fit its certificate");
    }
    return this;
  }

  public void write(Path file) {
    PrivateFiles.write(file, text());
  }

  /** The private key and the certificate, in PEM. */
  public String text() {
    return pem("PRIVATE KEY", privateKey.getEncoded()) + certificatePem();
  }

  public String certificatePem() {
    try {
      return pem("CERTIFICATE", certificate.getEncoded());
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

  private static String pem(String type, byte[] content) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + type + "-----\n" + body + "\n-----END " + type + "-----\n";
  }
}
