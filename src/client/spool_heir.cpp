#include "client/spool_heir.h"

#include <condition_variable>

#include "client/timing.h"
#include "runtime/clock.h"

namespace freezeframe::gateway {

void SpoolHeir::prepare(Core& core) {
  const SpoolFolder::Others others = folder_.look_at_others();
  review_wait(core, others.any_has_records || !others.ended.empty());
}

void SpoolHeir::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any rest;
    while (!rest.wait_for(lock, stop, timing::look_for_spools_every,
                          [&] { return stop.stop_requested(); }))
      look();
  });
}

void SpoolHeir::look() {
  bool marked = false;
  if (!emptied_.empty()) call_([&](Core& core) { marked = core.spool()->has_marked_lost_span(); });
  if (marked) std::ranges::for_each(std::exchange(emptied_, {}), &EndedSpool::remove_markers);
  SpoolFolder::Others others = folder_.look_at_others();
  for (EndedSpool& ended : others.ended) inherit(std::move(ended));
  if (const Instant from = lost_from_ ? lost_from_() : end_of_time; from != end_of_time)
    call_([&](Core& core) { core.spool()->inherit(from); });
  if (waits_ || steady_now() < waits_until_)
    call_([&](Core& core) { review_wait(core, others.any_has_records); });
}

// A file at a time, so that the gateway does not fall silent. One that stays is found again.
void SpoolHeir::inherit(EndedSpool ended) {
  std::uint64_t serial = 0;
  call_([&](Core& core) { serial = core.spool()->reserve_serials(ended.files.size()); });
  for (const std::string& file : ended.files) {
    if (const Result<std::string> name = folder_.bring(ended.folder / file, serial++)) {
      call_([&](Core& core) { core.spool()->look_at(*name, ended.killed); });
    } else {
      log_spool_failure(name.error());
    }
  }
  call_([&](Core& core) {
    core.spool()->inherit(ended.lost_from);
    core.take_remains();
  });
  emptied_.push_back(std::move(ended));
}

// P10. The earlier run stops by the time that it hears of this one's stream, unless it hangs.
void SpoolHeir::review_wait(Core& core, bool another_has_records) {
  const Uptime now = steady_now();
  if (core.status().streams_opened > 0)
    waits_until_ = std::min(waits_until_, now + timing::former_run_ends_within);
  waits_ = another_has_records && now < waits_until_;
  core.await_spool(waits_);
}

}  // namespace freezeframe::gateway
