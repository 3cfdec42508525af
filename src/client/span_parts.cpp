#include "client/span_parts.h"

#include "client/derived_reads.h"
#include "client/moved_sensors.h"

namespace freezeframe {

Result<ReadOptions> options_for_parts(Reader& reader, Instant to, const ReadOptions& options) {
  TRY(reads::check_instant(to));
  ReadOptions pinned = TRY(reader.with_revision(to, options));
  const reads::ChoicePtr choice = TRY(ReaderInside::of(reader).choose(to, pinned));
  if (reads::is_filtered(pinned)) pinned.sensors = choice->sensors;
  return pinned;
}

}  // namespace freezeframe
