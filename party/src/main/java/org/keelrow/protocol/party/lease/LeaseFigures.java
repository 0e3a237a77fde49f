package org.keelrow.protocol.party.lease;

import java.util.NavigableMap;

/** The totals over a party's leases that its {@code Summary} shows, where they are explained. */
public record LeaseFigures(
    long installing,
    long lent,
    long recovering,
    long reserved,
    int leases,
    int installingLeases,
    int recoveringLeases,
    int atRisk,
    NavigableMap<Long, Integer> calendar,
    long inPots,
    int unjudgedPots,
    long potBonds,
    long inDoubt) {}
