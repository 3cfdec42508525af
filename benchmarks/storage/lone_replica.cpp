#include "lone_replica.h"

#include <fcntl.h>
#include <unistd.h>

#include "runtime/files/data_folder.h"

namespace freezeframe::storage_bench {

namespace fs = std::filesystem;

LoneReplica::LoneReplica(fs::path folder, const Settings& settings, const HistoryShape& shape,
                         bool keep)
    : folder_(std::move(folder)), shape_(shape), keep_(keep) {
  CHECK(keep || !fs::exists(folder_), "the folder would be deleted afterwards, so it must be new");
  disk_ = must(open_disk(folder_));
  config_.settings = settings;
  config_.level = own_level;
  restart();
}

LoneReplica::~LoneReplica() {
  history_.reset();
  if (!keep_) fs::remove_all(folder_);
}

void LoneReplica::restart() {
  history_.reset();
  workers_.clear();
  history_ = must(History::open(*disk_, workers_, *this, GroupId{0}, "group", *this, shape_));
  history_->configure(config_);
}

void LoneReplica::take(const Batch& batch) {
  now_.steady += 1ms;
  live_time += timed([&] {
    CHECK(history_->append(batch), "a batch was refused");
    history_->on_turn(now_);
    while (workers_.step(Lane::log) || workers_.step(Lane::archive)) continue;
    history_->deliver(stream, history_->held(stream).count);
    history_->settle(history_->held(stream).seal);
    history_->on_turn(now_);
  });
  run_other_lanes();
}

void LoneReplica::finish() {
  history_->settle(end_of_time);
  await_base(end_of_time);
}

void LoneReplica::await_base(Instant at) {
  while (history_->base() < at) {
    now_.steady += 1ms;
    history_->on_turn(now_);
    run_other_lanes();
  }
}

void LoneReplica::run_other_lanes() {
  upkeep_time += timed([this] { workers_.run_all(); });
}

QueryAnswer LoneReplica::ask(const Query& query) {
  std::optional<QueryAnswer> answer;
  history_->query(query, [&](Result<QueryAnswer> given) { answer = must(std::move(given)); });
  while (workers_.step(Lane::lookup) || workers_.step(Lane::query) || workers_.step(Lane::scan))
    continue;
  CHECK(answer, "a query was not answered");
  return std::move(*answer);
}

void LoneReplica::make_cold() const {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder_)) {
    const int file = ::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
    ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    ::close(file);
  }
}

std::uint64_t LoneReplica::bytes_in(const std::string& subfolder) const {
  std::uint64_t bytes = 0;
  if (!fs::exists(folder_ / "group" / subfolder)) return 0;
  for (const auto& entry : fs::recursive_directory_iterator(folder_ / "group" / subfolder)) {
    if (entry.is_regular_file()) bytes += entry.file_size();
  }
  return bytes;
}

}  // namespace freezeframe::storage_bench
