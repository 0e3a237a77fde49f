package org.keelrow.node.api;

import com.google.common.util.concurrent.Uninterruptibles;
import com.linecorp.armeria.common.Flags;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.common.TlsProvider;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.Problem;
import org.keelrow.net.Problems;
import org.keelrow.net.ProcessConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The API's certificate. It is read again while the node runs, so a renewal needs no restart. */
public final class ApiCertificate implements TlsProvider {
  private static final Logger LOG = LoggerFactory.getLogger(ApiCertificate.class);
  private static final Duration LONGEST_WARNING = Duration.ofDays(30);
  private static final String UNREADABLE = "api_certificate_unreadable";

  private final ProcessConfig.ApiTls files;
  private volatile TlsKeyPair pair;
  private volatile boolean stopped;

  /** What the pair was made from. Making it again costs far more than reading them. */
  private Texts texts;

  private record Texts(String key, ByteBuffer certificate) {
    static Texts of(ProcessConfig.ApiTls files) {
      String key = PrivateFiles.read(files.key());
      try {
        return new Texts(key, ByteBuffer.wrap(Files.readAllBytes(files.certificate())));
      } catch (IOException e) {
        throw unusable(files, e);
      }
    }
  }

  ApiCertificate(ProcessConfig.ApiTls files) {
    this.files = files;
    this.texts = Texts.of(files);
    this.pair = parse(texts, files);
  }

  @Override
  public TlsKeyPair keyPair(String hostname) {
    return pair;
  }

  void keepFresh(Duration gap, Problems problems) {
    problems.watch(this::expiry);
    Thread.startVirtualThread(
        () -> {
          while (!stopped) {
            reload(problems);
            Uninterruptibles.sleepUninterruptibly(gap);
          }
        });
  }

  void stop() {
    stopped = true;
  }

  /**
   * Half of a renewal, such as a new key beside the old certificate, leaves the old pair in use.
   */
  private void reload(Problems problems) {
    try {
      Texts now = Texts.of(files);
      if (!now.equals(texts)) {
        pair = parse(now, files);
        texts = now;
        LOG.info("The API has a new certificate, which expires at {}", expiresAt());
      }
      problems.clear(UNREADABLE);
    } catch (RuntimeException e) {
      problems.raise(
          Problem.warning(
              UNREADABLE,
              "cannot use the API's certificate and key files, and keeps the last pair"));
    }
  }

  /** The warning comes in the last quarter of a short life, after the usual time to renew. */
  private @Nullable Problem expiry() {
    Instant end = expiresAt();
    Duration left = Duration.between(Instant.now(), end);
    Instant start = pair.certificateChain().getFirst().getNotBefore().toInstant();
    if (left.isNegative()) {
      return Problem.fault("api_certificate_expired", "has an API certificate that expired " + end);
    }
    return left.compareTo(LONGEST_WARNING) < 0
            && left.compareTo(Duration.between(start, end).dividedBy(4)) < 0
        ? Problem.warning("api_certificate_expiring", "has an API certificate that expires " + end)
        : null;
  }

  private Instant expiresAt() {
    return pair.certificateChain().stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Throws {@link ConfigException} if a start would refuse these files. */
  public static void check(ProcessConfig.ApiTls files) {
    var _ = parse(Texts.of(files), files);
  }

  private static TlsKeyPair parse(Texts texts, ProcessConfig.ApiTls files) {
    byte[] key = texts.key().getBytes(StandardCharsets.UTF_8);
    try (InputStream certificate = new ByteArrayInputStream(texts.certificate().array())) {
      TlsKeyPair read = TlsKeyPair.of(new ByteArrayInputStream(key), certificate);
      requireMatch(read);
      requireServable(read);
      return read;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw unusable(files, e);
    }
  }

  private static ConfigException unusable(ProcessConfig.ApiTls files, Exception why) {
    return new ConfigException(
        files.certificate(), "is not a PEM certificate with its key: " + why);
  }

  /** The TLS library knows fewer kinds of key than the JDK, and Armeria asks it only at a hello. */
  private static void requireServable(TlsKeyPair pair) throws SSLException {
    ReferenceCountUtil.release(
        SslContextBuilder.forServer(pair.privateKey(), pair.certificateChain())
            .sslProvider(Flags.tlsEngineType().sslProvider())
            .build());
  }

  private static void requireMatch(TlsKeyPair pair) throws GeneralSecurityException {
    PublicKey shown = pair.certificateChain().getFirst().getPublicKey();
    String kind = shown.getAlgorithm();
    Signature proof =
        Signature.getInstance(
            switch (kind) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> kind;
            });
    // Armeria reads the key with Bouncy Castle, whose elliptic keys the JDK does not take as they
    // are.
    var encoded = new PKCS8EncodedKeySpec(pair.privateKey().getEncoded());
    proof.initSign(KeyFactory.getInstance(kind).generatePrivate(encoded));
    byte[] signature = proof.sign();
    proof.initVerify(shown);
    if (!proof.verify(signature)) {
      throw new GeneralSecurityException("the key is another certificate's");
    }
  }
}
