package org.keelrow.protocol.party.seam;

/** A channel tells the account that it is this much short of the policy's marks. */
public record DepositWanted(ChannelFacts channel, long requestId, long amount) {}
