package org.keelrow.protocol.codec;

/** A value with a canonical encoding. Each type also has a static {@code read(In)}. */
public interface Writable {
  void write(Out out);

  default byte[] encode() {
    return new Out().put(this).toBytes();
  }
}
