#include "client/span_parts.h"

#include "client/derived_reads.h"
#include "client/moved_sensors.h"
#include "log/spans.h"

namespace freezeframe {

Result<ReadOptions> options_for_parts(Reader& reader, Instant to, const ReadOptions& options) {
  TRY(reads::check_instant(to));
  ReadOptions pinned = reads::with_classes_of(to, TRY(reader.with_revision(to, options)));
  const reads::ChoicePtr choice = TRY(ReaderInside::of(reader).choose(to, pinned));
  if (reads::is_filtered(pinned)) pinned.sensors = choice->sensors;
  if (pinned.names_at) return pinned;
  const Dataset& named = *choice->dataset;
  if (!pinned.current_names) {
    pinned.names_at = to;
  } else if (!pinned.derive.empty() && named.unfixed_changes.empty()) {
    pinned.names_at = named.labels_changed + 1ns;
  }
  return pinned;
}

std::vector<Hold> losses_passed(const Dataset& dataset, Instant from, Instant to,
                                const ReadOptions& options) {
  std::vector<Hold> losses;
  if (!options.allow_lost) return losses;
  for (const auto& [after, through] : dataset.lost_spans()) {
    if (after < through && after < to && through >= from) losses.push_back({after, through + 1ns});
  }
  return storage::merged(std::move(losses));
}

}  // namespace freezeframe
