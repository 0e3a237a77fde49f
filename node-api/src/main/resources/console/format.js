// Money, rates and times in words, and back. Money is BigInt cents: it never passes through a float.

const UNITS_PER_LOT = { DAY: 1n, TONNE: 1000n, CONTAINER: 1n, HALF_DAY: 1n };
const partsOf = (unit) => (unit === 'HALF_DAY' ? 2n : 1n);
const NO_LIMIT = 1n << 53n;

export const count = (number) => BigInt(number).toLocaleString('en-US');
export const plural = (number, noun) => `${count(number)} ${noun}${BigInt(number) === 1n ? '' : 's'}`;
export const words = (name) => name.toLowerCase().replaceAll('_', ' ');
export const shortId = (id) => id.slice(0, 8);

/** `value / scale`, where the scale is a power of ten, with at least two decimals. */
function decimal(value, scale) {
  const fraction = `${scale + (value % scale)}`.slice(1).replace(/0+$/, '').padEnd(2, '0');
  return `${count(value / scale)}.${fraction}`;
}

function money(value, scale) {
  return value < 0n ? `-$${decimal(-value, scale)}` : `$${decimal(value, scale)}`;
}

export const dollars = (cents) => money(BigInt(cents), 100n);
export const change = (cents) => (BigInt(cents) > 0n ? '+' : '') + dollars(cents);
export const percent = (ppm) => `${decimal(BigInt(ppm), 10_000n)}%`;

/** A lot's price as a desk quotes it: for one day, tonne or container. */
export const price = (cents, unit) => money(BigInt(cents) * partsOf(unit), 100n * UNITS_PER_LOT[unit]);
export const unitOf = (unit) => (unit === 'HALF_DAY' ? 'day' : words(unit));

/** Desks count a time charter in days, so fifteen half days are 7.5. */
export const size = (lots, unit) => (Number(lots) / Number(partsOf(unit))).toLocaleString('en-US');

/** Empty for a limit that is not set. */
export const limit = (cents) => (BigInt(cents) >= NO_LIMIT ? '' : dollars(cents));

function scaled(text, scale) {
  const match = /^(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d+))?$/.exec(text);
  if (!match) throw new Error('is not a number such as 1,250.50');
  const fraction = match[2] ?? '';
  // As in a file, three digits after a point are decimals only where the unit has that many.
  if (fraction.length > 2 && scale <= 100n) throw new Error('has too many decimals; write thousands with a comma, as in 50,000');
  const value = BigInt(match[1].replaceAll(',', '') + fraction) * scale;
  const divisor = 10n ** BigInt(fraction.length);
  if (value % divisor !== 0n) throw new Error('has too many decimals');
  return value / divisor;
}

export const readCount = (text) => scaled(text, 1n);
export const readPrice = (unit) => (text) => {
  const cents = scaled(text.replace(/^\$/, ''), 100n * UNITS_PER_LOT[unit]);
  if (cents % partsOf(unit) !== 0n) throw new Error('must be an even number of cents, since the size has a half day');
  return cents / partsOf(unit);
};
export const readLots = (unit) => (text) => scaled(text, partsOf(unit));
export const readDollars = readPrice('DAY');

/** What was typed, as it was read. */
export const echoDollars = (text) => dollars(readDollars(text));
export const echoPrice = (unit) => (text) => `${price(readPrice(unit)(text), unit)} a ${unitOf(unit)}`;

/** The sign must be typed, since 0.08 could mean either 8% or 0.08%. */
export function readPercent(text) {
  if (!text.endsWith('%')) throw new Error('is not a percentage with its sign, such as 8.25%');
  const ppm = scaled(text.slice(0, -1).trim(), 10_000n);
  if (ppm > 1_000_000n) throw new Error('is over 100%; check its point');
  return ppm;
}

/** A hub's yearly rate. One that is more likely a slip than meant must be allowed first. */
export const readRate = (unusual) => (text) => {
  const ppm = readPercent(text);
  if (!unusual && ((ppm > 0n && ppm < 5000n) || ppm > 250_000n)) {
    throw new Error('is unusual; if you mean it, tick the box below it');
  }
  return ppm;
};

export const readLimit = (text) => (text ? readDollars(text) : NO_LIMIT);
export const readNames = (text) => text.split(/[\s,]+/).filter(Boolean);

/** The names that are in one list and not in the other, as the API takes them. */
const missing = (names, from) => ({ parties: names.filter((name) => !from.includes(name)) });

/** Only what was added to a list or taken from it, under these two fields, so that nobody else's change is undone. */
export const readListEdits = (shown, added, removed) => (text) => {
  const typed = readNames(text);
  return { [added]: missing(typed, shown), [removed]: missing(shown, typed) };
};

export const capsText = (caps) => caps.map(([name, cap]) => `${name}=${dollars(cap)}`).join('; ');

export const readCaps = (text) => text.split(';').filter((each) => each.trim()).map((each) => {
  const [name, amount = ''] = each.split('=');
  return [name.trim(), readDollars(amount.trim())];
});

/** As readListEdits, for a hub's caps, which are shown as a map from names to cents. */
export const readCapEdits = (shown) => (text) => {
  const typed = Object.fromEntries(readCaps(text));
  return {
    cap: { by_neighbour: Object.fromEntries(Object.entries(typed).filter(([name, cents]) => `${cents}` !== shown[name])) },
    uncap: missing(Object.keys(shown), Object.keys(typed)),
  };
};

const MS = { s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };

export function readSpan(text) {
  const match = /^(\d{1,6}) ?([smhd])$/.exec(text);
  if (!match) throw new Error('is not a time such as 90s, 15m, 48h or 30d');
  return match[1] * MS[match[2]];
}

/** The text that readSpan reads back, in the largest unit that is exact. */
export function spanText(ms) {
  const unit = ['d', 'h', 'm'].find((each) => ms % MS[each] === 0) ?? 's';
  return `${Math.ceil(ms / MS[unit])}${unit}`;
}

function span(ms) {
  if (ms >= 3 * MS.d) return `${count(Math.floor(ms / MS.d))} days`;
  if (ms >= 2 * MS.h) return `${Math.floor(ms / MS.h)} h`;
  if (ms >= 2 * MS.m) return `${Math.floor(ms / MS.m)} min`;
  return `${Math.ceil(ms / MS.s)} s`;
}

/** Estimates from the height and the block interval. The ledger may have stood still since a past block. */
export const clock = {
  height: 0,
  blockMs: 1,
  leaseBlocks: 0,
  length(blocks) {
    return span(blocks * this.blockMs);
  },
  relative(block) {
    const ahead = Number(block) - this.height;
    if (ahead === 0) return 'now';
    return ahead > 0 ? `in ${this.length(ahead)}` : `at least ${this.length(-ahead)} ago`;
  },
  /** For what has happened, which may be in a block newer than the height known here. */
  ago(block) {
    return this.relative(Math.min(block, this.height));
  },
  when(block) {
    return `${this.relative(block)} (block ${count(block)})`;
  },
};
