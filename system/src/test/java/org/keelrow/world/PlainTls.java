package org.keelrow.world;

import java.io.ByteArrayInputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Stands in for TLS. Each end shows its certificate, and then sends records in the clear. */
final class PlainTls extends SSLEngine {
  private static final int HEADER_BYTES = 5;
  private static final int MOST_BYTES = 16 << 10;
  private static final byte DATA = 23;
  private static final short VERSION = 0x0303;
  private static final String[] NONE = {};

  private final Certificate own;
  private final SSLSession session =
      (SSLSession)
          Proxy.newProxyInstance(
              null,
              new Class<?>[] {SSLSession.class},
              (_, method, _) -> describe(method.getName()));
  private @Nullable Certificate peer;
  private boolean begun;
  private boolean shown;
  private boolean client;
  private boolean inboundDone;
  private boolean outboundDone;

  PlainTls(Certificate own) {
    this.own = own;
  }

  @Override
  public SSLEngineResult wrap(ByteBuffer[] sources, int from, int count, ByteBuffer out) {
    if (outboundDone) {
      return result(Status.CLOSED, 0, 0);
    }
    if (!shown) {
      byte[] certificate = Reflection.unchecked(own::getEncoded);
      if (out.remaining() < HEADER_BYTES + certificate.length) {
        return result(Status.BUFFER_OVERFLOW, 0, 0);
      }
      header(out, certificate.length).put(certificate);
      shown = true;
      return handshook(0, HEADER_BYTES + certificate.length);
    }
    int length =
        Math.min(
            MOST_BYTES,
            Arrays.stream(sources, from, from + count).mapToInt(ByteBuffer::remaining).sum());
    if (peer == null || length == 0) {
      return result(Status.OK, 0, 0);
    }
    if (out.remaining() < HEADER_BYTES + length) {
      return result(Status.BUFFER_OVERFLOW, 0, 0);
    }
    header(out, length);
    for (int i = from, left = length; left > 0; i++) {
      int part = Math.min(left, sources[i].remaining());
      move(sources[i], out, part);
      left -= part;
    }
    return result(Status.OK, length, HEADER_BYTES + length);
  }

  @Override
  public SSLEngineResult unwrap(ByteBuffer in, ByteBuffer[] outs, int from, int count) {
    int length = in.remaining() < HEADER_BYTES ? MOST_BYTES : in.getShort(in.position() + 3);
    if (in.remaining() < HEADER_BYTES + length) {
      return result(Status.BUFFER_UNDERFLOW, 0, 0);
    }
    if (peer == null) {
      byte[] certificate = new byte[length];
      in.position(in.position() + HEADER_BYTES).get(certificate);
      peer =
          Reflection.unchecked(
              () ->
                  CertificateFactory.getInstance("X.509")
                      .generateCertificate(new ByteArrayInputStream(certificate)));
      return handshook(HEADER_BYTES + length, 0);
    }
    if (outs[from].remaining() < length) {
      return result(Status.BUFFER_OVERFLOW, 0, 0);
    }
    move(in.position(in.position() + HEADER_BYTES), outs[from], length);
    return result(Status.OK, HEADER_BYTES + length, length);
  }

  @Override
  public HandshakeStatus getHandshakeStatus() {
    if (outboundDone || (client && !begun) || (shown && peer != null)) {
      return HandshakeStatus.NOT_HANDSHAKING;
    }
    return shown || (!client && peer == null)
        ? HandshakeStatus.NEED_UNWRAP
        : HandshakeStatus.NEED_WRAP;
  }

  private SSLEngineResult handshook(int consumed, int produced) {
    return shown && peer != null
        ? new SSLEngineResult(Status.OK, HandshakeStatus.FINISHED, consumed, produced)
        : result(Status.OK, consumed, produced);
  }

  private SSLEngineResult result(Status status, int consumed, int produced) {
    return new SSLEngineResult(status, getHandshakeStatus(), consumed, produced);
  }

  private static ByteBuffer header(ByteBuffer out, int length) {
    return out.put(DATA).putShort(VERSION).putShort((short) length);
  }

  private static void move(ByteBuffer from, ByteBuffer to, int length) {
    to.put(from.slice(from.position(), length));
    from.position(from.position() + length);
  }

  private Object describe(String question) {
    return switch (question) {
      case "getPeerCertificates" -> new Certificate[] {peer};
      case "getPacketBufferSize" -> HEADER_BYTES + MOST_BYTES;
      case "getApplicationBufferSize" -> MOST_BYTES;
      case "getProtocol", "getCipherSuite" -> "none";
      default -> throw new UnsupportedOperationException(question);
    };
  }

  @Override
  public SSLSession getSession() {
    return session;
  }

  @Override
  public void closeInbound() {
    inboundDone = true;
  }

  @Override
  public boolean isInboundDone() {
    return inboundDone;
  }

  @Override
  public void closeOutbound() {
    outboundDone = true;
  }

  @Override
  public boolean isOutboundDone() {
    return outboundDone;
  }

  @Override
  public void setUseClientMode(boolean mode) {
    client = mode;
  }

  @Override
  public boolean getUseClientMode() {
    return client;
  }

  @Override
  public @Nullable Runnable getDelegatedTask() {
    return null;
  }

  @Override
  public void beginHandshake() {
    begun = true;
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return NONE;
  }

  @Override
  public String[] getEnabledCipherSuites() {
    return NONE;
  }

  @Override
  public String[] getSupportedProtocols() {
    return NONE;
  }

  @Override
  public String[] getEnabledProtocols() {
    return NONE;
  }

  @Override
  public void setEnabledCipherSuites(String[] names) {}

  @Override
  public void setEnabledProtocols(String[] names) {}

  @Override
  public void setNeedClientAuth(boolean on) {}

  @Override
  public boolean getNeedClientAuth() {
    return true;
  }

  @Override
  public void setWantClientAuth(boolean on) {}

  @Override
  public boolean getWantClientAuth() {
    return true;
  }

  @Override
  public void setEnableSessionCreation(boolean on) {}

  @Override
  public boolean getEnableSessionCreation() {
    return true;
  }
}
