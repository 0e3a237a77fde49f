package org.keelrow.protocol.party.seam;

import org.keelrow.protocol.crypto.Hash;

/** The account tells a lease that its pot has paid this share, which leaves so much free. */
public record PotCredited(Hash lease, long share, long free) {}
