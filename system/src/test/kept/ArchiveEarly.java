import org.keelrow.node.store.ArchiveFiles;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.store.Records;

/** Copies the first account's events to a stopped node's archive, as the node would in 90 days. */
void main(String[] arguments) throws IOException {
  Path node = Path.of(arguments[0]);
  List<Event> events = new ArrayList<>();
  try (RocksCache records = new RocksCache(node.resolve("data/records"))) {
    byte[] prefix = Records.prefix(0, Records.Kind.EVENTS);
    records.scan(prefix, prefix, (_, value) -> events.addAll(Journal.decode(value)));
  }
  new ArchiveFiles(node.resolve("archive")).add(0, events);
}
