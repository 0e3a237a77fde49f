package org.keelrow.keeper.seal;

import java.security.cert.CertificateException;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;

/** How a log's key signs. The keepers' simulator has a cheaper way than {@link #ECDSA}. */
public interface Signatures {
  int MAX_BYTES = 160;
  Signatures ECDSA = new Ecdsa();

  /** For any thread. */
  Function<byte[], Blob> signing(Identity key);

  /** For any thread. */
  BiPredicate<byte[], Blob> checking(byte[] certificate) throws CertificateException;
}
