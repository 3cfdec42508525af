#include "client/span_parts.h"

#include "client/derived_reads.h"
#include "client/moved_sensors.h"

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

}  // namespace freezeframe
