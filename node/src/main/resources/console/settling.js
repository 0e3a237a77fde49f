// What a settlement or an unwind would come to, shown as its price is typed.

import { html } from './dom.js';
import { change, price, size, unitOf } from './format.js';
import { isFar, positionOf } from './forward.js';
import { facts, warning } from './widgets.js';

/** For a price that looks like a slip, the form cannot be sent until a box is ticked for that very price. */
export function settlementPreview(contract, { lots, at, gain }) {
  const { unit, price: traded } = contract.terms.forward;
  const index = contract.market?.index;
  return [
    facts(
      ['Settles', `${size(lots, unit)} lots at ${price(at, unit)} a ${unitOf(unit)}`],
      ['Against', `traded at ${price(traded, unit)}, marked at ${price(positionOf(contract).mark, unit)}${index ? `, index at ${price(index, unit)}` : ''}`],
      ['For you', change(gain)]),
    isFar(contract, at) && html('div', { 'data-key': `${at}` },
      warning('This price is far from the market.'),
      html('label', { class: 'checkbox' },
        html('span', {}, `I mean ${price(at, unit)} a ${unitOf(unit)}`),
        html('input', { name: 'far', type: 'checkbox', required: true }))),
  ];
}
