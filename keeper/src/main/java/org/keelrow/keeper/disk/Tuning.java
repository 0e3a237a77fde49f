package org.keelrow.keeper.disk;

import java.util.ArrayDeque;
import java.util.Deque;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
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

  /** A family's files are merged when there are this many, so that each merge is a wide one. */
  private static final int QUIET_FILES = 16;

  /** More, since a merge of a busy family nearly always rewrites all of it. */
  private static final int BUSY_FILES = 32;

  /** With this many in a family, merges are behind. */
  private static final int MANY_FILES = 40;

  private static final long MERGE_BYTES_A_SECOND = 128 * MIB;

  static {
    RocksDB.loadLibrary();
  }

  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();

  private final RateLimiter mergePace = own(new RateLimiter(MERGE_BYTES_A_SECOND, 8_000));

  final DBOptions database =
      own(new DBOptions())
          .setCreateIfMissing(true)
          .setCreateMissingColumnFamilies(true)
          .setMaxBackgroundJobs(2) // One merge at a time.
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

  private final ColumnFamilyOptions busy = records(CompressionType.NO_COMPRESSION, BUSY_FILES);
  private final ColumnFamilyOptions quiet = records(CompressionType.LZ4_COMPRESSION, QUIET_FILES);

  /** For new files, which are not compressed since most of what they hold is soon replaced. */
  final Options newFile = own(new Options(database, busy));

  final EnvOptions newFileIo = own(new EnvOptions()).setBytesPerSync(MIB).setAllowFallocate(false);
  final IngestExternalFileOptions ingestion =
      own(new IngestExternalFileOptions()).setMoveFiles(true).setWriteGlobalSeqno(false);
  final WriteOptions synced = own(new WriteOptions()).setSync(true);
  final ReadOptions uncached = own(new ReadOptions()).setFillCache(false);

  ColumnFamilyOptions of(int family) {
    return Family.isBusy(family) ? busy : quiet;
  }

  /** Files that wait for a merge are full of old values, so merges hurry once they are behind. */
  void paceMerges(long mostFilesInAFamily) {
    mergePace.setBytesPerSecond(
        mostFilesInAFamily > MANY_FILES ? 2 * MERGE_BYTES_A_SECOND : MERGE_BYTES_A_SECOND);
  }

  @Override
  public void close() {
    owned.forEach(AbstractNativeReference::close);
  }

  private ColumnFamilyOptions records(CompressionType compression, int filesToMerge) {
    return own(new ColumnFamilyOptions())
        .setCompressionType(compression)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(
            own(new CompactionOptionsUniversal())
                .setMaxSizeAmplificationPercent(60)
                .setSizeRatio(30))
        .setNumLevels(1)
        .setWriteBufferSize(MIB)
        .setLevel0FileNumCompactionTrigger(filesToMerge)
        .setLevel0SlowdownWritesTrigger(96)
        .setLevel0StopWritesTrigger(128)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockSize(16 << 10)
                .setNoBlockCache(true)
                .setFilterPolicy(own(new BloomFilter(10))));
  }

  private <T extends AbstractNativeReference> T own(T object) {
    owned.push(object);
    return object;
  }
}
