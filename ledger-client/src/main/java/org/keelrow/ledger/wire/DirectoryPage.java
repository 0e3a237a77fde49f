package org.keelrow.ledger.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * A run of a snapshot's public statuses, which a follower need not be sent twice. Where a page ends
 * depends only on its own statuses, so a change or an insertion leaves the other pages as they
 * were.
 *
 * @param statuses encoded one after another
 */
public record DirectoryPage(Hash hash, Blob statuses) {
  private static final int USUAL_STATUSES = 32;
  private static final int FULL_BYTES = 32 << 10;

  public static DirectoryPage of(byte[] statuses) {
    return new DirectoryPage(Hash.of(statuses), new Blob(statuses));
  }

  public static List<DirectoryPage> cut(List<Status> directory) {
    List<DirectoryPage> pages = new ArrayList<>();
    Out page = new Out();
    var checksum = new CRC32C();
    for (int i = 0; i < directory.size(); i++) {
      byte[] status = directory.get(i).encode();
      page.raw(status);
      checksum.reset();
      checksum.update(status);
      if (checksum.getValue() % USUAL_STATUSES == 0
          || page.size() >= FULL_BYTES
          || i == directory.size() - 1) {
        pages.add(of(page.toBytes()));
        page = new Out();
      }
    }
    return pages;
  }
}
