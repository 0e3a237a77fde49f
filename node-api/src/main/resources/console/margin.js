// A portfolio's figures, and the forms that open it and act on it.

import { call } from './api.js';
import { html, show } from './dom.js';
import { doubtsOf, unsent } from './doubts.js';
import { change, dollars, echoDollars, echoPrice, percent, price, readDollars, readLots, readNames, readPercent, readPrice, size } from './format.js';
import { dialog } from './forms.js';
import { isOver } from './forward.js';
import { execute } from './orders.js';
import { adviceOn, cutOf, describeCall, describeTimeOff, duePayment, limitNeeded, unitIn } from './portfolio.js';
import { VIA, lifetimeField, lifetimeIn, suggestions } from './trade.js';
import { facts, gain, table, tiles, warning } from './widgets.js';

const LOTS = { DAY: 'one day', HALF_DAY: 'one day', TONNE: '1,000 tonnes', CONTAINER: 'one container' };

export const limitField = (value) =>
  ({ name: 'limit', label: 'Your limit', echo: echoDollars, hint: 'the most that you may lose', value });

export function marginFigures(contract) {
  const { margin } = contract;
  const inAll = ['Your gain in all', gain(contract.value), `of which margin steps have paid ${change(margin.paid)}`];
  const called = margin.call && warning(describeCall(margin));
  const cut = cutOf(contract);
  const capped = cut !== 0n && warning(`The stakes cut your ${cut > 0n ? `gain by ${dollars(cut)}` : `loss by ${dollars(-cut)}`}.`);
  const months = (heading) => table(margin.months, {
    Index: (row) => row.index,
    Month: (row) => row.month,
    '>Net lots': (row) => size(row.lots, row.unit),
    [heading]: (row) => [price(row.price, row.unit), row.matured && html('small', {}, 'final')],
  }, 'No position.');
  if (margin.closed_out) return [called, capped, tiles(inAll), months(`>Closed out by the curve of ${margin.curve_date}`)];
  if (isOver(contract)) return tiles(inAll);
  return [
    called,
    capped,
    (margin.call || margin.blocked) && adviceOn(margin) && warning(adviceOn(margin)),
    tiles(
      inAll,
      ['Value not yet paid', gain(margin.value), `by the curve of ${margin.curve_date}`],
      ['Margin', dollars(margin.required), `for a target of ${dollars(margin.target)}`],
      ['Your stake', dollars(margin.own_stake), `theirs is ${dollars(margin.their_stake)}`],
      ['Your limit', dollars(margin.limit), `${dollars(BigInt(margin.limit_used) > 0n ? margin.limit_used : 0)} is used`],
      ['The next move needs', dollars(margin.next_stake), 'free in your channel, beside your stake']),
    months('>Worth'),
  ];
}

/** A portfolio that is closing takes no step. */
export function portfolioForms(contract) {
  const { margin } = contract;
  if (margin.call?.closing) return [];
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
        { name: 'lots', label: 'Lots a month', echo: (text, read) => `${size(readLots(unit(read))(text), unit(read))} lots of ${LOTS[unit(read)]}` },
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
      about: [
        `Pays out the value now, which is ${change(duePayment(margin))} for you, and makes your stake ${dollars(margin.next_stake)}. The nodes do this by themselves when it is due.`,
        limitNeeded(margin) && warning(adviceOn(margin)),
      ],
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
      fields: [limitField(dollars(margin.limit))],
      command: (read) => ({ set_limit: { contract: contract.id, limit: read('limit', readDollars) } }),
    },
  ].map((form) => ({ ...form, role: 'ADMIN' }));
}

const unpaidOf = ({ value, margin }) => BigInt(value) - BigInt(margin.paid);

export function settlePortfolio(party, contract) {
  const last = unpaidOf(contract);
  return {
    verb: 'Settle',
    role: 'ADMIN',
    about: `Ends the portfolio by agreement at the curve, with ${change(last)} for you beyond what has been paid.`,
    fields: [lifetimeField()],
    async command(read) {
      const now = unpaidOf(await call('GetContract', { party, id: contract.id }).catch(unsent));
      if (now !== last) throw new Error(`Nothing was sent, since the curve now gives you ${change(now)}. Go back, and press Settle again.`);
      return {
        settle: { contract: contract.id, gain: contract.end === 'FIRST' ? last : -last },
        seen_version: contract.state.version,
        ...lifetimeIn(read),
      };
    },
  };
}

const readIndexes = (text) => text.split(/[;,]/).map((each) => {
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
