// The blotter: importing a file, and the trades that have not matched.

import { call } from './api.js';
import { html, show } from './dom.js';
import { count, dollars, percent, price, readPercent, readSpan, size, unitOf } from './format.js';
import { action, dialog } from './forms.js';
import { complain, notice } from './notices.js';
import { panel } from './panels.js';
import { suggestions } from './trade.js';
import { badge, link, note, paged, table, warning } from './widgets.js';

/** In base 64, this is what fits one message of the API. */
const MAX_BYTES = 6_000_000;
const IMPORT_LIMIT_MS = 30 * 60_000;
const LINES_SHOWN = 20;
const listed = (text) => text.split(',').map((one) => one.trim()).filter(Boolean);
const MARKS = { 'as the file shows': undefined, point: 'POINT', comma: 'COMMA' };

const describe = (row) =>
  `${row.buying ? 'buy' : 'sell'} ${size(row.lots, row.unit)} ${row.index} ${row.month} at ${price(row.price, row.unit)} a ${unitOf(row.unit)}`;

const hubsOf = (row) => row.accept_rate_ppm !== undefined && html('small', {}, `hubs get at most ${percent(row.accept_rate_ppm)} a year`);

const remarks = ({ rates, unpriced, still_cancelled, ignored }) => [
  ...rates.map((rate) => `The hubs get at most ${percent(rate.rate_ppm)} a year on ${count(rate.rows)} of the purchases.`),
  unpriced && `No path of hubs can carry ${count(unpriced)} of the purchases yet.`,
  still_cancelled && `Still cancelled: ${count(still_cancelled)}. To enter one again, give it a new trade id.`,
  ...ignored.map((line) => `Ignored, ${line}.`),
].filter(Boolean).map((remark) => ` ${remark}`).join('');

export function blotterPanel(party) {
  const unmatched = paged('ListBlotter', 'rows', { party, unmatched_only: true }, (rows) =>
    table(rows, {
      'Trade id': (row) => (row.contract ? link(row.trade_id, 'contract', party, { id: row.contract }) : row.trade_id),
      With: (row) => row.counterparty,
      Trade: (row) => [describe(row), hubsOf(row)],
      State: (row) => badge(row.state),
      Why: (row) => html('span', { class: 'wrap' }, row.detail),
      '>': (row) => !row.state.startsWith('OPEN') && action('TRADING', 'Cancel', () => cancel(party, row)),
    }));
  return panel({
    title: 'Blotter',
    tools: action('TRADING', 'Import a file', () => importFile(party).catch(complain)),
    async content(refresh) {
      const [totals, rows] = await Promise.all([call('GetBlotterTotals', { party }), unmatched(refresh)]);
      return [
        note(`${count(totals.opened)} opened, ${count(totals.under_way)} under way, ${count(totals.unmatched)} unmatched.`),
        rows,
      ];
    },
  });
}

function cancel(party, row) {
  async function confirm() {
    const { detail } = await call('CancelBlotterRow', { party, trade_id: row.trade_id });
    notice(detail ? 'warn' : 'good', `${party} · ${row.trade_id} is cancelled${detail && `, but ${detail}`}.`);
  }
  dialog(party, { title: `Cancel ${row.trade_id}`, about: describe(row), steps: { 'Cancel the trade': confirm } });
}

function base64(file) {
  if (file.size > MAX_BYTES) throw new Error('The file is larger than 6 MB. Import it in parts.');
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result.split(',')[1] ?? '');
    reader.onerror = () => reject(new Error('The file cannot be read. If it has changed, choose it again.'));
    reader.readAsDataURL(file);
  });
}

function readLines(text) {
  if (!/^\d{1,7}((, | )\d{1,7})*$/.test(text)) throw new Error('is not a list of line numbers, such as 1, 14');
  return text.split(/,? /);
}

async function importFile(party) {
  const send = (dry_run) => async (read, output) => {
    const receipt = await call('ImportBlotter', {
      party,
      csv: await base64(read('file')),
      publisher: read('publisher'),
      skip_bad_rows: read('skip'),
      lifetime_ms: read('lifetime') ? read('lifetime', readSpan) : 0,
      decimal_mark: MARKS[read('mark')],
      accept_lines: read('accept') ? read('accept', readLines) : [],
      accept_columns: listed(read('columns')),
      accept_words: listed(read('words')),
      accept_rate_ppm: read('rate') ? read('rate', readPercent) : undefined,
      confirm_trades: listed(read('confirmed')),
      dry_run,
    }, IMPORT_LIMIT_MS);
    const counts = `${count(receipt.added)} new, ${count(receipt.amended)} amended, ${count(receipt.unchanged)} unchanged, ${receipt.cancelled ? `${count(receipt.cancelled)} cancelled, ` : ''}${count(receipt.bad)} bad.${remarks(receipt)}`;
    if (receipt.saved && receipt.bad === 0) {
      notice('good', `${party} · Entered: ${counts}`);
      return false;
    }
    const outcome = `${receipt.saved ? 'Entered:' : 'Nothing was entered. The file has'} ${counts}`;
    // The form has been closed meanwhile, so only a notice can say it.
    if (!output.isConnected && !dry_run) throw new Error(`${outcome} The first is ${receipt.problems[0].detail}`);
    show(output, note(outcome), drawReceipt(receipt));
    return true;
  };
  dialog(party, {
    title: 'Import a blotter',
    about: 'Each trade opens once the other side has entered the same terms under the same trade id.',
    fields: [
      { name: 'file', label: 'CSV file', type: 'file' },
      { name: 'publisher', label: 'Publisher', hint: 'for rows that name none', optional: true, choices: (await suggestions()).publishers },
      { name: 'lifetime', label: 'Rows expire in', hint: '24h; give it to renew earlier rows', optional: true },
      { name: 'rate', label: 'Most for the hubs', hint: 'a year; as quoted now if left empty', optional: true },
      { name: 'confirmed', label: 'Confirm trades', hint: 'the ids of those that only look like slips', optional: true },
      { name: 'mark', label: 'Decimal mark', options: Object.keys(MARKS) },
      { name: 'accept', label: 'Accept lines', hint: 'as --accept-line, such as 1, 14', optional: true },
      { name: 'columns', label: 'Accept columns', hint: 'as --accept-column, such as notes, budget', optional: true },
      { name: 'words', label: 'Accept words', hint: 'as --accept-word, such as status=signed, comment=*', optional: true },
      { name: 'skip', label: 'Skip bad rows', type: 'checkbox' },
    ],
    steps: { 'Dry run': send(true), Import: send(false) },
  });
}

const drawReceipt = ({ problems, rows, proposed_words }) => [
  problems.slice(0, LINES_SHOWN).map((problem) => warning(problem.detail)),
  proposed_words.length > 0 && note(`If the cells that are not understood change nothing, put this under Accept words: ${proposed_words.join(', ')}`),
  table(rows.slice(0, LINES_SHOWN), {
    'Trade id': (row) => [row.trade_id, html('small', {}, row.counterparty)],
    Trade: (row) => [html('span', { class: 'wrap' }, describe(row)), hubsOf(row)],
    '>Collateral': (row) => [dollars(row.own_collateral), html('small', {}, `theirs ${dollars(row.their_collateral)}`)],
  }),
  Math.max(problems.length, rows.length) > LINES_SHOWN && note(`Only the first ${LINES_SHOWN} are shown.`),
];
