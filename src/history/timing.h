// Every delay and span that tunes the history. None affects what an answer holds (P9).
#pragma once

#include "base/host.h"

namespace freezeframe::storage::timing {

// How often the compactor is considered, and how often the chores that walk the whole index are.
constexpr Duration tick = 20ms;
constexpr Duration slow_tick = 1s;

// A full disk takes a backlog only as fast as what expires is freed, and that is noticed.
constexpr Duration full_tick = 100ms;

// --- compactor.cpp

// Between two replicas' starts on one block. It is long enough to save one, and to be readmitted.
constexpr Duration rewrite_turn_max = 300ms;

// With cores to spare, a block is made in a thirtieth of its span. One that takes this share shows
// a shortage, and the remedy hides that, so it is taken to last.
constexpr int spans_per_slow_rewrite = 3;
constexpr Duration short_of_time_for = 30s;

// --- retention.cpp

// With no more retention than this, data is not worth rewriting. The horizon also moves in steps of
// an eighth of the retention, up to this.
constexpr Duration brief_retention = 1min;

// A longer step of the count is a stall or a pause, and is left out.
constexpr Duration count_step_max = 2 * slow_tick;

// --- rollup_writer.cpp

// A busy group's leaf is then a few megabytes, and a year has half a million of them.
constexpr Duration rollup_leaf_span = 1min;
constexpr Duration rollup_file_span_max = 366 * 24h;

// --- copier.cpp, copy_source.cpp

constexpr Duration chunk_pause = 4ms;
constexpr Duration polite_again_after = 10s;  // With no copy for so long, it has caught up.
constexpr Duration repair_pause = slow_tick;
constexpr Duration repair_pause_max = 1min;  // If the peers' copies of the file are damaged too.

// After a copy that found no room, the compactor has this long to make some.
constexpr Duration room_pause = 2 * slow_tick;

// Fetching outruns ingest many times over, so this head start is plenty.
constexpr Duration pin_time = 1s;
constexpr Duration offer_life = pin_time / 2;

// A long base also has to be made ready here, and decoded and saved by the peer. If the base
// moved meanwhile, all that would be done again. So this allows for a machine that is very busy.
constexpr Duration pin_time_per_byte = 100ns;

// An offer that nobody has asked for in this time gives its memory back.
constexpr Duration offer_kept_for = 10s;

// Between two pins, so that a peer which keeps asking cannot stop retention.
constexpr Duration pin_rest = 10 * tick;

// --- backfill.cpp

// Each try of a dead source costs a second.
constexpr Duration silent_source_rest = 3s;

// Each search goes to every node of the cluster.
constexpr Duration search_every = 2s;

// --- chunk_size.cpp

// A chunk keeps live batches waiting on its link for about this long at most, or for a round trip
// if that is longer. A member is evicted only after three times as long.
constexpr Duration chunk_delay_max = 1ms;

// --- download.cpp

// Counting asks rather than time means that a pause of our own is not blamed on the peer.
constexpr Duration retry_download_after = 100ms;
constexpr Duration retry_download_after_max = 2s;
constexpr unsigned unanswered_max = 10;
constexpr unsigned waits_for_a_base_max = 30;  // Another peer's pin may hold it first.
static_assert(pin_rest < unanswered_max * retry_download_after / 2,
              "a peer that is between two pins is not given up");

// --- sections.cpp

// A stream that delivers nothing while others move on by this much has closed, or may as well have.
constexpr Duration ended_after = 1s;

}  // namespace freezeframe::storage::timing
