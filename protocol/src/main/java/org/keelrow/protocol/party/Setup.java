package org.keelrow.protocol.party;

import java.util.function.BooleanSupplier;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.protocol.store.Store;

/**
 * What a party is made from.
 *
 * @param store has every write of a batch by the time the party hears that the batch is saved
 * @param policy applies until the party has saved one of its own
 * @param overQuota whether its records take too much room, so that it should take on nothing new
 * @param pace shared by the parties of a node
 * @param opens likewise
 */
public record Setup(
    int account,
    Signer signer,
    Network network,
    Directory directory,
    RuleBook rules,
    Store store,
    Policy policy,
    BooleanSupplier overQuota,
    RoundPace pace,
    OpenPace opens) {}
