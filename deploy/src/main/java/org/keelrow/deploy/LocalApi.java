package org.keelrow.deploy;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PinnedTrust;
import org.keelrow.net.ProcessConfig.NodeSettings;

/** A node's client API, as seen from the node's own machine. */
public record LocalApi(NodeSettings settings) {
  public URI uri() {
    return URI.create((settings.tls() == null ? "http://" : "https://") + settings.api());
  }

  /** Trusts exactly the node's own certificate, which need not name the address it listens on. */
  public Optional<TrustManager> trust() {
    return trust(List.of(this));
  }

  /** The same, for all the copies of a node. */
  public static Optional<TrustManager> trust(List<LocalApi> copies) {
    List<Fingerprint> own =
        copies.stream()
            .flatMap(copy -> Stream.ofNullable(copy.settings.tls()))
            .map(tls -> fingerprint(tls.certificate()))
            .toList();
    return own.isEmpty() ? Optional.empty() : Optional.of(new PinnedTrust(own::contains));
  }

  public static SSLSocketFactory socketsTrusting(TrustManager trust) {
    try {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, new TrustManager[] {trust}, null);
      return tls.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Fingerprint fingerprint(Path certificate) {
    try (InputStream in = Files.newInputStream(certificate)) {
      return Fingerprint.of(CertificateFactory.getInstance("X.509").generateCertificate(in));
    } catch (IOException | CertificateException e) {
      throw new ConfigException(certificate, "is not a PEM certificate: " + e);
    }
  }
}
