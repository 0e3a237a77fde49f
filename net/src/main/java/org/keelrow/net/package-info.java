/**
 * What every Keelrow process needs to start and talk: its {@link org.keelrow.net.ProcessConfig},
 * its {@link org.keelrow.net.Identity} and a {@link org.keelrow.net.Transport}.
 *
 * <h2>Bounds at any port</h2>
 *
 * <p>An <i>untrusted</i> peer is any process that the config does not name. Where a bound is a
 * <i>fair share</i>, one holder may have as much as stays free.
 *
 * <ul>
 *   <li>Connections from one address: 256. Beyond that: closed before the handshake.
 *   <li>Untrusted connections: 16,384, and one for each 32 KB of heap. Beyond that: the address
 *       with most loses its oldest.
 *   <li>The time for a handshake: 7.5 s. Beyond that: closed.
 *   <li>One frame: 32 MB, or 2 MB from a ledger's client. Beyond that: closed.
 *   <li>Buffers of untrusted peers: a quarter of the heap. Beyond that: the address with most loses
 *       its largest connection.
 *   <li>Unsent frames of one connection: 64 MB, or 16 MB between nodes and 8 MB to a ledger's
 *       client. Beyond that: not sent.
 *   <li>Mail kept for nodes with standbys: 16 MB in all, for 15 s. Beyond that: the oldest is
 *       forgotten, and repeated later if need be.
 *   <li>Frames that wait for a dial: 4 MB an address, and a fair share of 1/16 of the heap. Beyond
 *       that: dropped, and repeated later.
 *   <li>Look-ups of published host names: 128 at once, and 4,096 waiting. The config's names have
 *       as many of their own. Beyond that: taken as not resolving.
 *   <li>The last addresses of published names, and failed dials: 4,096 and 1,024. Beyond that: the
 *       oldest is forgotten.
 *   <li>The monitor's port: 256 connections, 8 KB of headers and 5 s for a request. Beyond that:
 *       closed.
 * </ul>
 *
 * <p>A process keeps half its file descriptors for files, or 2,048 if that is less. Of the rest,
 * untrusted peers may have half, the API's connections a quarter with a token and an eighth
 * without, and the monitor's a sixteenth. Each share lowers its bound if it is less. With a limit
 * under about 2,100, a keeper merges its tables more often to keep them few, and so writes more.
 *
 * <h2>Relays</h2>
 *
 * <p>A node's relays are drawn from the 64 longest-listed addresses of hubs, and from later hubs if
 * too few of those answer. In a network of 30,000 nodes each should expect about 1,400 connections.
 * A node that is listed with port 0 is called through a relay at once.
 *
 * <p>A node that gets relayed mail dials the sender. If that works, both go direct, unless either
 * has a {@code proxy}, or the one behind a router has a standby.
 *
 * <p>A node and its callers work out the same list of relays. The node stays attached to the first
 * three that answer, and writes to each every 4 s. A caller tries up to eight that answer, a
 * quarter of a second apart. It gives up a silent tunnel in about 8 s, and then tries that relay
 * last. Of two copies of a node, the one that began to serve later gets the calls.
 *
 * <p>What a relay holds counts among the buffers of untrusted peers, and has these bounds:
 *
 * <ul>
 *   <li>Mail for a node that is not attached: none. Beyond that: the call is refused.
 *   <li>Bytes in one direction of a tunnel: 512 KB. Beyond that: the sender waits. If it does not,
 *       the tunnel is closed.
 *   <li>Tunnels from one node to another: 4. Beyond that: the oldest is closed.
 *   <li>Tunnels that a node takes from one relay: 4,096. Each is also an untrusted connection.
 *       Beyond that: refused.
 *   <li>Relays that a node may try: the 1,024 oldest addresses of hubs, and 8 of other nodes.
 *       Beyond that: later ones are not used.
 *   <li>Relays that one call tries: those up to the eighth that answers, but only 8 that could not
 *       be dialled last time. Beyond that: the call fails, and is made again.
 *   <li>A node's calls to nodes that list an address: 2 at a time. One that fails counts for 4 s
 *       more. Beyond that: they wait, and first tries go first.
 * </ul>
 *
 * <h2>Host names</h2>
 *
 * <p>A name is looked up at each dial. Each process notes in {@code data/addresses} where every
 * name last worked, so it can restart and answer claims while the name service is down, unless it
 * has lost its {@code data} or that host has moved. A quiet connection between nodes is closed
 * after five minutes.
 */
@NullMarked
package org.keelrow.net;

import org.jspecify.annotations.NullMarked;
