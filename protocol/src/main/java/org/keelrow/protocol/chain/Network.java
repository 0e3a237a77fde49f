package org.keelrow.protocol.chain;

import org.keelrow.protocol.crypto.Hash;

/** A network's id, which every signature covers, and its limits. */
public record Network(Hash id, Params params) {}
