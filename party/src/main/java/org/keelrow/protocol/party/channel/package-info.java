/**
 * The channel machine: versions, the tree of proxies, withdrawals and claims. Start at {@link
 * org.keelrow.protocol.party.channel.ChannelMachine}.
 */
package org.keelrow.protocol.party.channel;
