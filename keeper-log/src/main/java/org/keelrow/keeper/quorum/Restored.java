package org.keelrow.keeper.quorum;

import java.util.Set;
import org.keelrow.net.Fingerprint;

/**
 * What the disk of a starting node holds and knows.
 *
 * @param end where its log ends
 * @param members as of that position
 * @param saved how far the log is known to have been saved
 * @param isFinal whether nothing beyond this log was ever confirmed, or the operator gave that up
 * @param sawLoss whether that was noted after the keepers lost their files, so not in an old backup
 * @param lost the keepers whose disks the operator has declared lost
 */
public record Restored(
    Position end,
    Membership members,
    Position saved,
    boolean isFinal,
    boolean sawLoss,
    Set<Fingerprint> lost) {}
