#include "admin/backup/yardstick.h"

#include <algorithm>

#include "base/fail.h"
#include "group/unfetched.h"
#include "text/time_text.h"

namespace freezeframe::backup {
namespace {

// One that goes by earlier settings cannot say what it lacks.
bool keeps_more(const Keeping& one, const Keeping& other) {
  return std::pair(one.settings_version, other.short_until) >
         std::pair(other.settings_version, one.short_until);
}

}  // namespace

Yardstick::Yardstick(const GroupStatus& status, std::size_t roster_size)
    : of_majority_(status.size() > roster_size / 2) {
  const ReplicaStatus* best = best_informed(status);
  if (best == nullptr) return;
  term_ = best->config->term;
  held_ = storage::merged(best->config->settings.holds);
  const auto is_whole = [](const auto& each) { return !has_unfetched(each.second); };
  are_all_fetching_ = status.size() == roster_size && std::ranges::none_of(status, is_whole);
  storage::Spans lost = std::ranges::any_of(status, is_whole) ? held_ : storage::Spans();
  std::map<StreamId, std::vector<std::uint64_t>> counts;
  for (const auto& [node, replica] : status) {
    if (replica.keeping && !has_unfetched(replica))
      lost = storage::common(lost, replica.keeping->lacking);
    for (const ReplicaStatus::Progress& progress : replica.streams)
      counts[progress.stream].push_back(progress.held.count);
  }
  for (const auto& [node, replica] : status) {
    const std::optional<Keeping>& own = replica.keeping;
    if (replica.role != ReplicaStatus::Role::member || !own || has_unfetched(replica) ||
        !storage::without(own->lacking, lost).empty()) {
      continue;
    }
    if (!fullest_ || keeps_more(*own, *fullest_)) fullest_ = own;
  }
  if (!of_majority_) return;
  held_ = storage::without(held_, lost);
  // An acked batch is on a majority, of which the silent replicas may be a part.
  const std::size_t holders = status.size() - (roster_size - 1) / 2;
  for (auto& [stream, each] : counts) {
    std::ranges::sort(each, std::greater());
    if (each.size() >= holders) acked_[stream] = each[holders - 1];
  }
}

bool Yardstick::has_all_acked(const ReplicaStatus& source) const {
  const auto lacks = [&](const ReplicaStatus::Progress& progress) {
    const auto acked = acked_.find(progress.stream);
    const Stream* stream = source.config->find(progress.stream);
    return acked != acked_.end() && progress.delivered < acked->second &&
           (stream == nullptr || stream->slot != clock_slot);
  };
  return of_majority_ && source.config->term >= term_ &&
         std::ranges::none_of(source.streams, lacks);
}

Result<> Yardstick::check_archive(const ReplicaStatus& source) const {
  const Config& config = *source.config;
  if (config.settings.kind != DatasetKind::archive || config.finished()) return {};
  if (!of_majority_) return fail(ErrorCode::unavailable, "most of its replicas do not answer");
  if (has_all_acked(source)) return {};
  return fail(ErrorCode::unavailable, "a replica is behind the others");
}

Result<> Yardstick::check_history(const ReplicaStatus& source) const {
  if (has_unfetched(source) && !are_all_fetching_)
    return fail(ErrorCode::unavailable, "a replica has yet to fetch the history");
  if (!fullest_ || !source.keeping || !keeps_more(*fullest_, *source.keeping)) return {};
  return fail(ErrorCode::unavailable, "a replica keeps less of the history than another");
}

Result<> Yardstick::check_holds(const storage::Base& base) const {
  const storage::Spans lacking = storage::without(held_, base.kept);
  if (lacking.empty()) return {};
  return fail(ErrorCode::unavailable, "a replica lacks the hold at {}",
              format_instant(lacking.front().from));
}

}  // namespace freezeframe::backup
