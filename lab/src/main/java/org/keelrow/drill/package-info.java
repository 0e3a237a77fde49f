/**
 * Runs a scenario against a real network, audits it and reports.
 *
 * <h2>What runs</h2>
 *
 * <p>Each replica and keeper is a process, and so is each standby, and each hub that has one or
 * that the file names. The other hubs share up to three processes, and the traders two or four. A
 * contract's ends are never in one process. Each trader has channels with two or three hubs, and
 * hubs have the channels that the planned paths need.
 *
 * <p>Each request is repeated until it has an outcome, except for a mark whose first try is refused
 * with {@code OVERLOADED}.
 *
 * <h2>The report</h2>
 *
 * <ul>
 *   <li>{@code book}: {@code contracts} opened, the {@code portfolios} among them, the {@code
 *       seconds} that took, {@code disk_mb} of all processes then, and opens {@code retried} after
 *       missing their arm-by.
 *   <li>{@code phases[]}: {@code name}, {@code seconds}, {@code live_contracts} at its end, and the
 *       fields below.
 *   <li>{@code .update}, {@code .open}, {@code .close}, {@code .handoff}, {@code .reroute}, {@code
 *       .resize}, {@code .trade}, {@code .mark}: {@code offered}, {@code confirmed}, {@code
 *       failed}, {@code late}, {@code per_s}, {@code p50_ms}, {@code p99_ms}, {@code p999_ms},
 *       {@code max_ms}; {@code failures} by error code; and {@code skipped}, if there was no
 *       contract to draw.
 *   <li>{@code .untouched_update}: the same, for updates whose two ends no fault has hit or slowed.
 *   <li>{@code .system_cpu_s}, {@code .system_rss_mb}: every replica, keeper and node, as Linux
 *       counts them. Memory is the highest of one sample a second.
 *   <li>{@code .driver_cpu_s}: the drill's own process, with its audit and proxies.
 *   <li>{@code .renewals}, {@code .signatures_made}, {@code .signatures_checked}: by hubs and
 *       traders. Each completed renewal or extension counts once.
 *   <li>{@code faults[]}: in the file's order: {@code do}, {@code target}, the {@code processes}
 *       hit, and {@code serving_again_s} from the fault's end until they are ready (the longest, if
 *       it repeats). A keeper is ready once it listens. If a standby took over, {@code takeover_s}
 *       runs from the fault until it has signed for an open and saved that. In a phase with no
 *       {@code opens_through_hub} for it, it runs until it serves.
 * </ul>
 *
 * <p>Latency runs from when a request was due, and for a mark from the phase's start. A request
 * counts as {@code failed} if it is refused, or is not confirmed in 30 s. It is also {@code late}
 * if it had no outcome in that time, so a quick refusal is not. If it could not even be sent in
 * that time, its code is {@code UNREACHABLE} when its node was away, and {@code UNSENT} when too
 * many earlier ones were unanswered. One that is refused just as its contract ends is drawn again.
 * The package {@code audit} adds fields of its own.
 *
 * <p>On many machines the figures come from each process's monitor, which is read every 1 to 5 s,
 * and the report differs in three ways:
 *
 * <ul>
 *   <li>{@code outages[]} replaces {@code faults[]}. It has each {@code process} that was not ready
 *       or took 3 s to say so, with {@code at_s} and {@code seconds}. A keeper's or replica's
 *       outage can seem to begin 5 s early.
 *   <li>The book and each phase have {@code busy}. For each kind of process it gives the load in
 *       percent of the {@code median} machine and of the {@code most} loaded one, and names that
 *       one as {@code busiest}.
 *   <li>Disk bytes are those of the machines' devices, and there is no {@code system_rss_mb} or
 *       {@code disk_mb}.
 * </ul>
 */
@NullMarked
package org.keelrow.drill;

import org.jspecify.annotations.NullMarked;
