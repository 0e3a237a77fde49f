package org.keelrow.keeper.disk;

import java.util.ArrayDeque;
import java.util.Deque;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteOptions;

/** RocksDB's options. journal/keeper-merges.md has the measurements behind them. */
final class Tuning implements AutoCloseable {
  private static final long MIB = 1 << 20;

  static {
    RocksDB.loadLibrary();
  }

  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();

  private final RateLimiter mergePace = own(new RateLimiter(32 * MIB, 8_000));

  final int openTables;

  final DBOptions database =
      own(new DBOptions())
          .setCreateIfMissing(true)
          .setCreateMissingColumnFamilies(true)
          .setMaxBackgroundJobs(2)
          .setMaxTotalWalSize(16 * MIB)
          // A backlog of writes would hold up the append log's.
          .setBytesPerSync(MIB)
          .setRateLimiter(mergePace)
          .setSstFileManager(
              own(
                  Rocks.call(
                      () -> new SstFileManager(Env.getDefault(), null, 384 * MIB, 1, 2 * MIB))))
          .setAllowFAllocate(false)
          .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL) // It warns of every file that it is given.
          .setKeepLogFileNum(2);

  /** For the families that hold no records. */
  final ColumnFamilyOptions small = own(new ColumnFamilyOptions()).setWriteBufferSize(4 * MIB);

  /** {@link Merges} says when to merge. Sealed values, hashes and signatures do not compress. */
  final ColumnFamilyOptions records =
      own(new ColumnFamilyOptions())
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setDisableAutoCompactions(true)
          .setNumLevels(1)
          .setWriteBufferSize(MIB)
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  .setBlockSize(16 << 10)
                  .setNoBlockCache(true)
                  .setFilterPolicy(own(new BloomFilter(12))));

  final CompactionOptions merge =
      own(new CompactionOptions()).setCompression(CompressionType.NO_COMPRESSION);
  final FlushOptions flushAndWait = own(new FlushOptions());
  final Options newFile = own(new Options(database, records));
  final EnvOptions newFileIo = own(new EnvOptions()).setBytesPerSync(MIB).setAllowFallocate(false);
  final IngestExternalFileOptions ingestion =
      own(new IngestExternalFileOptions()).setMoveFiles(true).setWriteGlobalSeqno(false);
  final WriteOptions synced = own(new WriteOptions()).setSync(true);
  final ReadOptions uncached = own(new ReadOptions()).setFillCache(false);

  /** With room for all tables it opens them at once, so that a start finds any damage. */
  Tuning(int openTables) {
    this.openTables = openTables;
    if (openTables < 2 * Family.COUNT * Merges.MOST_FILES) {
      database.setMaxOpenFiles(openTables).setTableCacheNumshardbits(0);
    }
  }

  void paceMerges(long bytesASecond) {
    mergePace.setBytesPerSecond(bytesASecond);
  }

  @Override
  public void close() {
    owned.forEach(AbstractNativeReference::close);
  }

  private <T extends AbstractNativeReference> T own(T object) {
    owned.push(object);
    return object;
  }
}
