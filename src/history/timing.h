// Every delay and span that tunes the history. None affects what an answer holds (P9).
#pragma once

#include "base/host.h"

namespace freezeframe::storage::timing {

// --- copier.cpp, copy_source.cpp

constexpr Duration repair_pause = 1s;

// Fetching outruns ingest many times over, so this head start is plenty.
constexpr Duration pin_time = 1s;
constexpr Duration offer_life = pin_time / 2;

// Between two pins, so that a peer which keeps asking cannot stop retention.
constexpr Duration pin_rest = 200ms;

// --- download.cpp

// Counting asks rather than time means that a pause of our own is not blamed on the peer.
constexpr Duration retry_download_after = 100ms;
constexpr unsigned unanswered_max = 10;

// --- ring.cpp

// A batch is wide if its stamps span this much past its seal. Any other is read once or twice.
constexpr Duration wide_batch_min = 5ms;

// A wider batch is a backlog or part of an archive.
constexpr Duration wide_batch_max = 500ms;

}  // namespace freezeframe::storage::timing
