// What the token that is signed in may do.

const RANKS = ['MONITOR', 'READ_ONLY', 'TRADING', 'ADMIN', 'OPERATOR'];

export const caller = {
  role: 'MONITOR',
  isAtLeast(role) {
    return RANKS.indexOf(this.role) >= RANKS.indexOf(role);
  },
};
