#include "snapshot/checkpoint.h"

#include "wire/records_encoding.h"

namespace freezeframe::storage {

SharedBytes encoded(const Records& records) {
  Bytes bytes;
  bytes.reserve(records.values.size() + 4 * records.size() + 128);
  encode_records(records, bytes);
  return SharedBytes(std::move(bytes));
}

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

Result<> Checkpoint::advance(Instant to, const std::vector<BatchRef>& batches,
                             const Ring::Tables& tables, BatchReader& reader) {
  const auto add = [&](const Records& records) {
    digest += digest_of(records, at, to);
    latest.offer(records, to);
  };
  for (const BatchRef& batch : batches) add(TRY(reader.read(batch))->saved);
  for (const auto& table : tables) add(*table);
  at = to;
  return {};
}

Result<std::shared_ptr<const Checkpoint>> CheckpointRef::load(bool may_block) const {
  if (loaded) return loaded;
  if (!may_block) return would_block();
  const LogEntry entry = TRY(read_entry(place));
  return std::make_shared<const Checkpoint>(
      TRY(Checkpoint::from(std::get<CheckpointEntry>(entry))));
}

}  // namespace freezeframe::storage
