package org.keelrow.protocol.party.seam;

/** The funding policy tells the account to open a channel in place of one that has closed. */
public record ChannelWanted(int peer, long requestId, long deposit) {}
