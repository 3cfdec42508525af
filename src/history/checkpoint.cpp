#include "history/checkpoint.h"

#include "base/check.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

Result<Checkpoint> decode(Instant at, std::optional<DigestSum> digest, ByteSpan latest) {
  Records rows;
  if (!latest.empty()) TRY(decode_records(latest, rows));
  return Checkpoint{at, digest, Latest(std::move(rows))};
}

Bytes encoded_picture(const Checkpoint& checkpoint) {
  if (checkpoint.newcomers.rows().empty()) return encoded(checkpoint.latest.rows());
  Latest whole = checkpoint.latest;
  whole.offer(checkpoint.newcomers.rows(), checkpoint.at);
  return encoded(whole.rows());
}

Result<> take(Checkpoint& checkpoint, Instant to, const std::vector<BatchRef>& batches,
              BatchReader& reader, bool in_place) {
  auto& [at, digest, latest, newcomers] = checkpoint;
  CHECK(to >= at, "a checkpoint cannot go back");
  Records unplaced = in_place ? Records() : std::exchange(newcomers, {}).rows();
  for (std::size_t i = batches.size(); i-- > 0;) {
    const auto view = TRY(reader.view(batches[i]));
    if (digest) *digest += digest_of(*view, at, to);
    in_place ? latest.offer_in_place(*view, to, {}, unplaced)
             : latest.offer(*view, to, {}, unplaced);
  }
  in_place ? newcomers.offer(unplaced, to) : latest.admit(unplaced);
  at = to;
  return {};
}

}  // namespace

Result<Checkpoint> Checkpoint::from(const CheckpointEntry& entry) {
  return decode(entry.at, entry.digest, entry.latest);
}

CheckpointEntry Checkpoint::entry() const {
  CHECK(digest, "P3: a base has its digest");
  return {at, *digest, encoded_picture(*this)};
}

LogEntry Checkpoint::log_entry() const {
  return digest ? LogEntry(entry()) : PictureEntry{at, encoded_picture(*this)};
}

Result<> Checkpoint::advance(Instant to, const std::vector<BatchRef>& batches,
                             BatchReader& reader) {
  return take(*this, to, batches, reader, false);
}

Result<> Checkpoint::advance_in_place(Instant to, const std::vector<BatchRef>& batches,
                                      BatchReader& reader) {
  return take(*this, to, batches, reader, true);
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
  if (const auto* whole = std::get_if<CheckpointEntry>(&*entry))
    return std::make_shared<const Checkpoint>(TRY(Checkpoint::from(*whole)));
  const auto& picture = std::get<PictureEntry>(*entry);
  return std::make_shared<const Checkpoint>(TRY(decode(picture.at, std::nullopt, picture.latest)));
}

}  // namespace freezeframe::storage
