// A portfolio's figures, and the forms that open it and act on it.

import { call } from './api.js';
import { html, show } from './dom.js';
import { doubtsOf } from './doubts.js';
import { change, dollars, echoDollars, echoPrice, percent, price, readDollars, readLots, readNames, readPercent, readPrice, size } from './format.js';
import { dialog } from './forms.js';
import { isOver } from './forward.js';
import { execute } from './orders.js';
import { describeCall, describeTimeOff, unitIn } from './portfolio.js';
import { VIA, lifetimeField, lifetimeIn, suggestions } from './trade.js';
import { facts, gain, table, tiles, warning } from './widgets.js';

export const limitField = (value) =>
  ({ name: 'limit', label: 'Your limit', echo: echoDollars, hint: 'the most that you may lose', value });

export function marginFigures(contract) {
  const { margin } = contract;
  const inAll = ['Your gain in all', gain(contract.value), `of which margin steps have paid ${change(margin.paid)}`];
  const called = margin.call && warning(describeCall(margin));
  if (isOver(contract) || margin.closed_out) return [called, tiles(inAll)];
  return [
    called,
    margin.blocked && warning(`The top-up waits: ${margin.blocked}.`),
    tiles(
      inAll,
      ['Value not yet paid', gain(margin.value), `by the curve of ${margin.curve_date}`],
      ['Margin', dollars(margin.required), `for a target of ${dollars(margin.target)}`],
      ['Your stake', dollars(margin.own_stake), `theirs is ${dollars(margin.their_stake)}`],
      ['Your limit', dollars(margin.limit), `${dollars(BigInt(margin.limit_used) > 0n ? margin.limit_used : 0)} is used`],
      ['The next move needs', dollars(margin.next_stake), 'free in your channel, beside your stake']),
    table(margin.months, {
      Index: (row) => row.index,
      Month: (row) => row.month,
      '>Net lots': (row) => size(row.lots, row.unit),
      '>Worth': (row) => [price(row.price, row.unit), row.matured && html('small', {}, 'final')],
    }, 'No position.'),
  ];
}

export function portfolioForms(contract) {
  const order = (read, portfolio) => ({ update: { contract: contract.id, operation: { portfolio } }, ...lifetimeIn(read) });
  const unit = (read) => unitIn(contract, read('index'));
  const firstBuys = (read) => (read('side') === 'buy') === (contract.end === 'FIRST');
  return [
    {
      verb: 'Trade',
      about: 'The other end must approve it. If it would leave an end short, both stakes rise with it.',
      fields: [
        { name: 'side', label: 'Side', options: ['buy', 'sell'] },
        { name: 'index', label: 'Index', options: contract.terms.portfolio.indexes.map((each) => each.name) },
        { name: 'month', label: 'Month', hint: 'YYYY-MM, YYYY-Q1 or Cal-YYYY' },
        { name: 'lots', label: 'Lots a month' },
        { name: 'price', label: 'Price of one unit', echo: (text, read) => echoPrice(unit(read))(text), hint: '$' },
        { name: 'trade', label: 'Trade id', hint: 'the portfolio takes each once' },
        lifetimeField(),
      ],
      command: (read) => order(read, {
        trade: {
          id: read('trade'),
          buyer: firstBuys(read) ? 'FIRST' : 'SECOND',
          index: read('index'),
          month: read('month'),
          lots: read('lots', readLots(unit(read))),
          price: read('price', readPrice(unit(read))),
        },
      }),
    },
    {
      verb: 'Top up',
      about: 'Pays out the value now, and brings both stakes to their targets. The nodes do this by themselves when it is due.',
      fields: [lifetimeField()],
      command: (read) => order(read, { top_up: true }),
    },
    {
      verb: 'Waive',
      about: 'Meets a call with no top-up, until the next curve, if the other end agrees.',
      fields: [lifetimeField()],
      command: (read) => order(read, { waive: true }),
    },
    {
      verb: 'Change limit',
      about: 'Your node signs nothing that raises your stake plus your net payments above it. The other end does not see it.',
      fields: [limitField(dollars(contract.margin.limit))],
      command: (read) => ({ set_limit: { contract: contract.id, limit: read('limit', readDollars) } }),
    },
  ].map((form) => ({ ...form, role: 'ADMIN' }));
}

export function settlePortfolio(contract) {
  const last = BigInt(contract.value) - BigInt(contract.margin.paid);
  return {
    verb: 'Settle',
    role: 'ADMIN',
    about: `Ends the portfolio by agreement at the curve, with ${change(last)} for you beyond what has been paid.`,
    fields: [lifetimeField()],
    command: (read) => ({
      settle: { contract: contract.id, gain: contract.end === 'FIRST' ? last : -last },
      seen_version: contract.state.version,
      ...lifetimeIn(read),
    }),
  };
}

const readIndexes = (text) => text.split(';').map((each) => {
  const [, name, unit, margin] = /^(.+):(day|half-day|tonne|container):([^:]+)$/.exec(each.trim()) ?? [];
  if (!name || readPercent(margin) === 0n) throw new Error('is not a list such as C5TC:day:20%; C5:tonne:25%');
  return { name, unit: unit.toUpperCase().replace('-', '_'), margin_ppm: readPercent(margin) };
});

function readCushion(text) {
  if (!/^[1-9]\d?(\.\d{1,6})?$/.test(text)) throw new Error('is not a number from 1 to 99, such as 1.5');
  return Math.round(text * 1e6);
}

/** The first press shows the hubs' price and the safe time off, and the open is then held to that price. */
export async function newPortfolio(party) {
  const known = await suggestions();
  const fields = [
    { name: 'peer', label: 'With', choices: known.desks.filter((name) => name !== party) },
    { name: 'publisher', label: 'Publisher', choices: known.publishers },
    { name: 'indexes', label: 'Indexes, with unit and margin', hint: 'C5TC:day:20%; C5:tonne:25%' },
    limitField(),
    { name: 'least', label: 'Least stake', echo: echoDollars, value: '10,000' },
    { name: 'cushion', label: 'Stakes, as times the margin', value: '1.5' },
    { name: 'reference', label: 'Reference', hint: 'both ends see it', optional: true },
    VIA,
    lifetimeField(),
  ];
  let quoted = {};
  async function open(read, output) {
    const typed = JSON.stringify(fields.map(({ name }) => read(name)));
    if (quoted.typed !== typed) {
      const limit = read('limit', readDollars);
      const portfolio = await call('DraftPortfolio', {
        publisher: read('publisher'),
        indexes: read('indexes', readIndexes),
        least_stake: read('least', readDollars),
        cushion_ppm: read('cushion', readCushion),
      });
      const asked = { peer: read('peer'), terms: { portfolio }, route: { via: read('via', readNames) } };
      const quote = await call('GetQuote', { party, ...asked });
      quoted = { typed, open: { ...asked, limit, reference: read('reference'), accept_rate_ppm: quote.accept_rate_ppm } };
      show(output, [
        quote.warning && warning(quote.warning),
        facts(['The hubs ask', `${percent(quote.accept_rate_ppm)} a year on both stakes, which you pay`], ['Time off', describeTimeOff(portfolio)]),
        'Press Open again to go on.',
      ]);
      return true;
    }
    const doubts = await doubtsOf(party, [{ open: quoted.open }], output);
    return doubts === 'shown' ||
      execute(party, `The portfolio with ${quoted.open.peer}`, [{ open: { ...quoted.open, confirm: doubts === 'ticked' }, ...lifetimeIn(read) }]);
  }
  dialog(party, { title: 'New portfolio', fields, steps: { Open: open } });
}
