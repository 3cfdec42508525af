#include "client/ask_ahead.h"

#include "client/dataset_reads.h"
#include "client/moved_sensors.h"
#include "reader/asked_ahead.h"

namespace freezeframe::reads {

ReadOptions ask_ahead(Reader& reader, ReadOptions options,
                      const std::function<void(const ReadOptions&)>& reads) {
  // The questions of these depend on answers.
  const bool needs_a_revision = options.with_late && !options.revision;
  if (options.ahead || needs_a_revision || !options.derive.empty()) return options;
  options.ahead = std::make_shared<AskedAhead>(ReaderInside::of(reader).loops);
  reads(options);
  options.ahead->send();
  return options;
}

}  // namespace freezeframe::reads
