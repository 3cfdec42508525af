#include "snapshot/checkpoint.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <boost/container/small_vector.hpp>

#include "base/vectorised.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// A record's fields, as they are hashed ahead of its values.
constexpr std::size_t head_size = 40;

void put_head(std::uint8_t* to, const Records& records, std::size_t row) {
  store(to, records.sensor[row]);
  store(to + 4, records.session[row]);
  store(to + 8, records.seq[row]);
  store(to + 16, records.stamp[row]);
  store(to + 24, records.logical[row]);
  store(to + 28, records.flags[row]);
  store(to + 32, records.time[row]);
}

std::uint64_t seed_of(const Layout& layout) {
  std::uint64_t seed = 0;
  for (const Field& field : layout) {
    const std::uint64_t word = std::uint64_t{field.size} << 8 | raw(field.type);
    seed = XXH3_64bits_withSeed(&word, sizeof word, seed);
  }
  return seed;
}

}  // namespace

VECTORISED DigestSum digest_of(const Records& records, Instant after, Instant through) {
  boost::container::small_vector<std::uint64_t, 8> seeds;
  std::size_t size_max = 0;
  for (const Layout& layout : records.layouts) {
    seeds.push_back(seed_of(layout));
    size_max = std::max(size_max, head_size + size_of(layout));
  }
  // Several are laid out before any is hashed: a load that spans fresh stores would stall.
  constexpr std::size_t group = 16;
  boost::container::small_vector<std::uint8_t, group * 128> buffer(
      std::min(group, records.size()) * size_max, boost::container::default_init);
  std::array<std::uint32_t, group> rows{};
  DigestSum digest;
  for (std::size_t next = 0; next < records.size();) {
    std::size_t count = 0;
    for (; next < records.size() && count < group; ++next) {
      if (records.stamp[next] <= after || records.stamp[next] > through) continue;
      std::uint8_t* to = buffer.data() + count * size_max;
      put_head(to, records, next);
      std::ranges::copy(records.values_of(next), to + head_size);
      rows[count++] = next;
    }
    for (std::size_t i = 0; i < count; ++i) {
      const XXH128_hash_t hash = XXH3_128bits_withSeed(
          buffer.data() + i * size_max, head_size + records.values_of(rows[i]).size(),
          seeds[records.layout[rows[i]]]);
      digest += {1, hash.low64, hash.high64};
    }
  }
  return digest;
}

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
                             BatchReader& reader) {
  for (const BatchRef& batch : batches) {
    const Records& records = TRY(reader.read(batch))->saved;
    digest += digest_of(records, at, to);
    latest.offer(records, to);
  }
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
