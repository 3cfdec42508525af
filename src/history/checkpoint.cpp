#include "history/checkpoint.h"

#include "base/check.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {

Result<Checkpoint> Checkpoint::from(const CheckpointEntry& entry) {
  Records rows;
  if (!entry.latest.empty()) TRY(decode_records(entry.latest, rows));
  return Checkpoint{entry.at, entry.digest, Latest(std::move(rows))};
}

CheckpointEntry Checkpoint::entry() const {
  CheckpointEntry entry{at, digest, {}};
  encode_records(latest.rows(), entry.latest);
  return entry;
}

Result<std::vector<DigestSum>> Checkpoint::advance(Instant to, const std::vector<BatchRef>& batches,
                                                   BatchReader& reader) {
  CHECK(to >= at, "a checkpoint cannot go back");
  std::vector<DigestSum> digests(batches.size());
  Records newcomers;
  for (std::size_t i = batches.size(); i-- > 0;) {
    const auto view = TRY(reader.view(batches[i]));
    digest += digests[i] = digest_of(batches[i], *view, at, to);
    latest.offer(*view, to, {}, newcomers);
  }
  latest.admit(newcomers);
  at = to;
  return digests;
}

Result<std::shared_ptr<const Checkpoint>> CheckpointRef::load(bool may_block) const {
  if (loaded) return loaded;
  // A larger one would hold up the next batch while it was decoded.
  constexpr std::size_t cached_bytes_max = 256 << 10;
  std::optional<LogEntry> entry;
  if (may_block) {
    entry = TRY(read_entry(place));
  } else if (place.size <= cached_bytes_max) {
    entry = read_cached_entry(place);
  }
  if (!entry) return would_block();
  return std::make_shared<const Checkpoint>(
      TRY(Checkpoint::from(std::get<CheckpointEntry>(*entry))));
}

}  // namespace freezeframe::storage
