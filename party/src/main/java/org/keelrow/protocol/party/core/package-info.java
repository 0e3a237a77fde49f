/** What a party's machines share: records and their tables, the agenda, waits, and effects. */
package org.keelrow.protocol.party.core;
