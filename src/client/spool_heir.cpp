#include "client/spool_heir.h"

#include <condition_variable>

#include "client/timing.h"
#include "runtime/clock.h"
#include "runtime/threads.h"

namespace freezeframe::gateway {

void SpoolHeir::prepare(Core& core) {
  const SpoolFolder::Others others = folder_.look_at_others();
  review_wait(core, !others.in_use.empty() || !others.ended.empty(), steady_now());
}

Result<> SpoolHeir::start() {
  thread_ = TRY(start_thread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any rest;
    while (!rest.wait_for(lock, stop, timing::look_for_spools_every,
                          [&] { return stop.stop_requested(); }))
      look();
  }));
  return {};
}

void SpoolHeir::look() {
  if (retires_()) return;
  bool marked = false;
  if (!emptied_.empty()) call_([&](Core& core) { marked = core.spool()->has_marked_lost_span(); });
  if (marked) std::ranges::for_each(std::exchange(emptied_, {}), &EndedSpool::remove_markers);
  SpoolFolder::Others others = folder_.look_at_others();
  for (EndedSpool& ended : others.ended) inherit(std::move(ended));
  if (const Instant from = lost_from_ ? lost_from_() : end_of_time; from != end_of_time)
    call_([&](Core& core) { core.spool()->inherit(from); });
  const Uptime now = steady_now();
  if (waits_ && now >= waits_until_) borrow(others.in_use);
  if (waits_ || now < waits_until_)
    call_([&](Core& core) { review_wait(core, !others.in_use.empty(), now); });
}

// A run that hangs has records that must come before this one's. It may yet wake and send them too,
// and their keys then show which are stored. Its last write may be under way, as after a kill.
void SpoolHeir::borrow(const std::vector<std::filesystem::path>& files) {
  if (files.empty()) return;
  const Marker unended{.files = std::vector<ListedFile>()};
  std::uint64_t serial = 0;
  call_([&](Core& core) { serial = core.spool()->reserve_serials(files.size()); });
  for (const std::filesystem::path& file : files) look_at(folder_.borrow(file, serial++), unended);
  offer(end_of_time);
}

// A file that has gone meanwhile had no record without a verdict.
void SpoolHeir::look_at(const Result<std::string>& name, const std::optional<Marker>& killed) {
  if (name) return call_([&](Core& core) { core.spool()->look_at(*name, killed); });
  if (name.error().code != ErrorCode::not_found) log_spool_failure(name.error());
}

void SpoolHeir::offer(Instant lost_from) {
  call_([&](Core& core) {
    core.spool()->inherit(lost_from);
    core.take_remains();
  });
}

// A file at a time, so that the gateway does not fall silent. One that stays is found again.
void SpoolHeir::inherit(EndedSpool ended) {
  std::uint64_t serial = 0;
  call_([&](Core& core) { serial = core.spool()->reserve_serials(ended.files.size()); });
  for (const std::string& file : ended.files)
    look_at(folder_.bring(ended.folder / file, serial++), ended.killed);
  offer(ended.lost_from);
  emptied_.push_back(std::move(ended));
}

// P10. The earlier run stops by the time that it hears of this one's stream, unless it hangs.
void SpoolHeir::review_wait(Core& core, bool another_has_records, Uptime now) {
  if (core.status().streams_opened > 0)
    waits_until_ = std::min(waits_until_, now + timing::former_run_ends_within);
  waits_ = (another_has_records || core.is_fetching_for_remains()) && now < waits_until_;
  core.await_spool(waits_);
}

}  // namespace freezeframe::gateway
