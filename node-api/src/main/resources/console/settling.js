// What a settlement or an unwind would come to, shown as its price is typed.

import { change, dollars, price, size, unitOf } from './format.js';
import { isBuyer, positionOf } from './forward.js';
import { facts } from './widgets.js';

export function settlementPreview(contract, { lots, at, gain, earlier = 0n }) {
  const { unit, price: traded } = contract.terms.forward;
  const index = contract.market?.index;
  const cut = (at - BigInt(traded)) * lots * (isBuyer(contract) ? 1n : -1n) - gain;
  return facts(
    ['Settles', `${size(lots, unit)} lots at ${price(at, unit)} a ${unitOf(unit)}`],
    ['Against', `traded at ${price(traded, unit)}, ${contract.at_curve ? 'curve' : 'marked'} at ${price(contract.at_curve?.price ?? positionOf(contract).mark, unit)}${index ? `, index at ${price(index, unit)}` : ''}`],
    ['For you', `${change(gain)} on these lots`],
    cut !== 0n && ['The cap', `cuts your ${cut > 0n ? `gain by ${dollars(cut)}` : `loss by ${dollars(-cut)}`}`],
    earlier !== 0n && ['Already realised', change(earlier)],
    earlier !== 0n && ['In all', change(gain + earlier)]);
}
