package org.keelrow.protocol.command;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;

/**
 * What a party is about to ask for or approve, with the state on which it does so.
 *
 * @param side the party's end
 * @param step null if only the hubs' price changes
 * @param ratePpm the most that the hubs may charge afterwards, or 0 if the other end pays them
 * @param risePpm how much of that is newly accepted, or is to be paid again after a hand-off
 * @param spareBlocks how long a second lease may earn interest beside the contract's own
 * @param principal the most that the hubs may come to lend without this deal
 */
public record Deal(
    ContractTerms terms,
    ContractRules rules,
    Side side,
    ContractVersion version,
    @Nullable Step step,
    long ratePpm,
    long risePpm,
    long spareBlocks,
    long principal,
    long height,
    Fixings fixings) {}
