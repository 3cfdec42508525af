#include "admin/backup/archive_cut.h"

#include "admin/timing.h"
#include "runtime/clock.h"
#include "stream/opening.h"

namespace freezeframe::backup {
namespace {

constexpr std::size_t archive_threads_max = 8;

// It differs once a copy has more that may be effects. An import has none.
std::vector<std::uint64_t> effects_in(const std::vector<GroupCopier*>& copiers) {
  std::vector<std::uint64_t> counts;
  for (const GroupCopier* copier : copiers) {
    const Config& config = copier->copy().config;
    counts.push_back(config.streams_opened);
    for (const Stream& stream : config.streams) {
      if (!stream.side && !stream.owner.starts_with(fmt::format("{} (", import_slot)))
        counts.push_back(stream.cut.count);
    }
  }
  return counts;
}

}  // namespace

// An effect is sent only once its causes are acked. So those of all that one pass has copied are in
// the next, and a pass that adds no effect is the last.
Result<> copy_causes(const Dataset& archive, const std::vector<GroupCopier*>& copiers) {
  if (copiers.size() < 2) return {};
  for (Uptime deadline = never; steady_now() < deadline;
       deadline = std::min(deadline, steady_now() + timing::replica_patience)) {
    const std::vector<std::uint64_t> before = effects_in(copiers);
    TRY(in_parallel(copiers.size(), archive_threads_max, [&](std::size_t i) {
      copiers[i]->survey();
      return copiers[i]->catch_up(false);
    }));
    if (effects_in(copiers) == before) return {};
  }
  return fail(ErrorCode::unavailable,
              "the open archive '{}' is being written without a pause, so a copy of its groups "
              "could have effects without their causes; pause its writers, or finish it",
              archive.name);
}

}  // namespace freezeframe::backup
