package org.keelrow.node.store;

import java.util.List;
import java.util.Properties;
import org.keelrow.net.Descriptors;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/** RocksDB's options for a {@link RocksCache}. */
final class CacheOptions implements AutoCloseable {
  /** They hold 64 GB. With room for so many it keeps all open, so that a start finds any damage. */
  private static final int AMPLE_TABLES = 1024;

  static {
    RocksDB.loadLibrary();
  }

  private final BloomFilter filter = new BloomFilter(10);
  private final RateLimiter pace = new RateLimiter(96 << 20, 8_000);
  private final SstFileManager deletions = gradualDeletions();
  final Options options;

  CacheOptions() {
    this.options =
        stoppingAtAGap()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION) // Mostly hashes and signatures.
            .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION) // It spares 15%.
            .setWriteBufferSize(32 << 20)
            .setMaxWriteBufferNumber(3)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            // A burst of writes would hold up the sync of any keeper on the same disk.
            .setBytesPerSync(1 << 20)
            .setWalBytesPerSync(1 << 20)
            .setRateLimiter(pace)
            .setSstFileManager(deletions)
            .setLevel0FileNumCompactionTrigger(8)
            .setDisableAutoCompactions(true) // Until RocksCache.beginMerges.
            .setAllowFAllocate(false)
            .setAvoidFlushDuringShutdown(true)
            .setKeepLogFileNum(2)
            // A hot record is in the write-behind buffer, and its neighbours are not hot.
            .setTableFormatConfig(
                new BlockBasedTableConfig().setNoBlockCache(true).setFilterPolicy(filter));
    if (Descriptors.forTables() < AMPLE_TABLES) {
      options.setMaxOpenFiles(Descriptors.forTables()).setTableCacheNumshardbits(2);
    }
  }

  @Override
  public void close() {
    List.of(options, filter, pace, deletions).forEach(resource -> resource.close());
  }

  /**
   * By default, if one log file has lost its end at the edge of a record, recovery goes on with the
   * next. The watermark would then be ahead of the records. Java has no setter for this option.
   */
  static Options stoppingAtAGap() {
    Properties named = new Properties();
    named.setProperty("track_and_verify_wals", "true");
    // A manifest that was damaged while it was open is written again from memory.
    named.setProperty("verify_manifest_content_on_close", "true");
    try (DBOptions database = DBOptions.getDBOptionsFromProps(named);
        ColumnFamilyOptions family = notMergingAfterASnapshot()) {
      return new Options(database, family);
    }
  }

  /**
   * By default the end of a snapshot has the oldest tables written anew and deleted by name, even
   * if a restore has meanwhile given those names to other tables. Java has no setter here either.
   */
  private static ColumnFamilyOptions notMergingAfterASnapshot() {
    Properties named = new Properties();
    named.setProperty("bottommost_file_compaction_delay", "4294967295"); // Seconds, so never.
    return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(named);
  }

  /** Where the file system discards freed blocks, deleting a large file at once stalls the disk. */
  private static SstFileManager gradualDeletions() {
    try {
      return new SstFileManager(Env.getDefault(), null, 128 << 20, 1, 2 << 20);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }
}
