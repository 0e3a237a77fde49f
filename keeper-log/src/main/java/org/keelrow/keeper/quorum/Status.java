package org.keelrow.keeper.quorum;

/** What a keeper's word on a log is worth. */
public enum Status {
  /** It has caught up since it started, and votes. */
  CURRENT,
  /** It has started on a disk that may be old. */
  CATCHING_UP,
  /** It has lost its files or never had any, and has not been current since. */
  BLANK
}
