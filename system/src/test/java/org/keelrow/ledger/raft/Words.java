package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;

/** A machine that keeps each word once, in order. */
class Words implements Machine<List<String>> {
  final Set<String> words = new CopyOnWriteArraySet<>();

  @Override
  public List<String> apply(byte[] entry) {
    if (entry.length > 0) {
      words.add(new String(entry, UTF_8));
    }
    return List.copyOf(words);
  }

  @Override
  public byte[] outcome(List<String> result) {
    return (result.isEmpty() ? "" : result.getLast()).getBytes(UTF_8);
  }

  @Override
  public Frozen freeze() {
    List<byte[]> chunks = words.stream().map(word -> word.getBytes(UTF_8)).toList();
    return chunks::forEach;
  }

  @Override
  public void restore(Iterator<byte[]> chunks) {
    words.clear();
    chunks.forEachRemaining(chunk -> words.add(new String(chunk, UTF_8)));
  }
}
