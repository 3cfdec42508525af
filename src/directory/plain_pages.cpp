#include "directory/plain_pages.h"

namespace freezeframe::directory {
namespace {

constexpr std::size_t jobs_max = 256;
constexpr std::size_t askers_max = 1024;

}  // namespace

void PlainPages::ask(std::uint64_t after, Done done) {
  if (last_key_ == std::pair(after, log_.restarts())) return done(last_);
  auto job = std::ranges::find(jobs_, after, &Job::after);
  if (job == jobs_.end() && jobs_.size() < jobs_max)
    job = jobs_.insert(job, {.after = after, .searched_to = after});
  if (job != jobs_.end() && job->askers.size() < askers_max) job->askers.push_back(std::move(done));
}

bool PlainPages::on_turn() {
  if (jobs_.empty() || is_reading_) return false;
  const Job& job = jobs_.front();
  if (job.after >= log_.size()) {  // A forced recovery has taken them away.
    jobs_.pop_front();
    return true;
  }
  is_reading_ = true;
  const std::uint64_t after = job.unpacking ? log_.mark_before(job.searched_to - 1) : job.after;
  log_.read(after, std::bind_front(&PlainPages::on_page, this, after));
  return !jobs_.empty() && !is_reading_;
}

void PlainPages::on_page(std::uint64_t after, std::optional<EntryLog::Page> page) {
  is_reading_ = false;
  Job& job = jobs_.front();
  if (!page || after + page->entries.size() < job.searched_to) return jobs_.pop_front();
  if (!job.unpacking) {
    job.last_skipped = page->last_skipped;
    job.unpacking.emplace(std::move(page->entries), page_bytes_);
  }
  for (; job.searched_to > after && job.unpacking->needs_earlier(); --job.searched_to)
    job.unpacking->take_earlier(page->entries[job.searched_to - after - 1]);
  if (job.unpacking->needs_earlier() && job.searched_to > 0) return;
  last_ = {job.last_skipped, job.unpacking->finish()};
  last_key_ = {job.after, log_.restarts()};
  for (const Done& done : job.askers) done(last_);
  jobs_.pop_front();
}

}  // namespace freezeframe::directory
