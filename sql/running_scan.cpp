#include "running_scan.h"

#include <cstdio>

namespace freezeframe::sql {
namespace {

// Of up to 32 MB each.
constexpr std::size_t batches_ready_max = 4;

}  // namespace

RunningScan::RunningScan(Scan scan, FindNotices notices)
    : scan_(std::move(scan)), notices_(std::move(notices)), thread_([this] { run(); }) {}

RunningScan::~RunningScan() {
  const std::lock_guard lock(mutex_);
  is_abandoned_ = true;
  changed_.notify_all();
}

// A query that a LIMIT has ended has an answer too, and one that has failed has none.
Result<> RunningScan::read_and_warn() {
  Result<> read = scan_.run(std::bind_front(&RunningScan::give, this));
  const bool is_abandoned = [this] {
    const std::lock_guard lock(mutex_);
    return is_abandoned_;
  }();
  if (!notices_ || (!read && !is_abandoned)) return read;
  for (const Notice& notice : notices_())
    std::fputs(fmt::format("freezeframe: {}\n", notice.text).c_str(), stderr);
  return read;
}

void RunningScan::run() {
  Result<> outcome = without_exceptions([this] { return read_and_warn(); });
  const std::lock_guard lock(mutex_);
  outcome_ = std::move(outcome);
  changed_.notify_all();
}

Result<> RunningScan::give(tables::Rows& rows) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return is_abandoned_ || ready_.size() < batches_ready_max; });
  if (is_abandoned_) return fail(ErrorCode::failed, "the query has ended");
  if (rows.count > 0) ready_.push_back(rows.take());
  changed_.notify_all();
  return {};
}

Result<tables::Rows> RunningScan::next() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return outcome_ || !ready_.empty(); });
  if (outcome_) TRY(*outcome_);
  if (ready_.empty()) return tables::Rows();
  tables::Rows rows = std::move(ready_.front());
  ready_.pop_front();
  changed_.notify_all();
  return rows;
}

}  // namespace freezeframe::sql
