// What a settlement or an unwind would come to, shown as its price is typed.

import { change, price, size, unitOf } from './format.js';
import { positionOf } from './forward.js';
import { facts } from './widgets.js';

export function settlementPreview(contract, { lots, at, gain }) {
  const { unit, price: traded } = contract.terms.forward;
  const index = contract.market?.index;
  return facts(
    ['Settles', `${size(lots, unit)} lots at ${price(at, unit)} a ${unitOf(unit)}`],
    ['Against', `traded at ${price(traded, unit)}, marked at ${price(positionOf(contract).mark, unit)}${index ? `, index at ${price(index, unit)}` : ''}`],
    ['For you', change(gain)]);
}
