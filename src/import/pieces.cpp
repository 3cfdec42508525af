#include "import/pieces.h"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "base/bytes.h"
#include "import/rows_by_time.h"
#include "wire/amendment_keys.h"

namespace freezeframe {
namespace {

using formats::Recording;
using Rows = std::vector<std::uint32_t>;  // Row numbers, rising.

// Leaves room above it for the pieces of a file that grows.
constexpr std::int64_t session_max = UINT32_MAX - (1 << 24);

std::uint64_t hash_of_row(const Recording& recording, std::size_t row, std::size_t row_size) {
  const std::array<std::int64_t, 2> head{recording.times[row].time_since_epoch().count(),
                                         recording.flags_of(row)};
  return checksum(ByteSpan(recording.values).subspan(row * row_size, row_size),
                  checksum({reinterpret_cast<const std::uint8_t*>(head.data()), sizeof head}));
}

class Cutter {
 public:
  explicit Cutter(Recording recording)
      : whole_(std::move(recording)), row_size_(whole_.row_size()), rest_(whole_.size()) {
    std::iota(rest_.begin(), rest_.end(), 0);
  }

  bool done() const { return rest_.empty(); }

  // A log grows at its end, with rows of any time. An export grows to a longer span of time.
  std::optional<Recording> take(const ImportedRows& earlier) {
    if (earlier.count > rest_.size()) return std::nullopt;
    Rows rows(rest_.begin(), rest_.begin() + earlier.count);
    if (hash_of(rows) != earlier.hash) {
      rows.clear();
      std::ranges::copy_if(rest_, std::back_inserter(rows), [&](std::uint32_t row) {
        return whole_.times[row] >= earlier.first && whole_.times[row] <= earlier.last;
      });
      if (rows.size() != earlier.count || hash_of(rows) != earlier.hash) return std::nullopt;
    }
    Rows left;
    std::ranges::set_difference(rest_, rows, std::back_inserter(left));
    rest_ = std::move(left);
    return extract(rows);
  }

  ImportedRows describe_rest() const {
    const auto time_of = [&](std::uint32_t row) { return whole_.times[row]; };
    const auto [first, last] = std::ranges::minmax(rest_, {}, time_of);
    const std::int64_t second = time_of(first).time_since_epoch() / std::chrono::seconds(1);
    return {.origin = whole_.origin,
            .count = static_cast<std::uint32_t>(rest_.size()),
            .first = time_of(first),
            .last = time_of(last),
            .hash = hash_of(rest_),
            .first_hash = hash_of(first),
            .session = static_cast<std::uint32_t>(std::clamp<std::int64_t>(second, 0, session_max)),
            .last_hash = hash_of(last)};
  }

  Recording take_rest() { return extract(std::exchange(rest_, {})); }

 private:
  std::uint64_t hash_of(std::uint32_t row) const { return hash_of_row(whole_, row, row_size_); }

  std::uint64_t hash_of(const Rows& rows) const {
    std::uint64_t sum = 0;
    for (const std::uint32_t row : rows) sum += hash_of(row);
    return sum;
  }

  Recording extract(const Rows& rows) {
    Recording piece = rows.size() == whole_.size() ? std::move(whole_) : whole_.select(rows);
    sort_by_time(piece);
    return piece;
  }

  Recording whole_;
  std::size_t row_size_;
  Rows rest_;
};

}  // namespace

std::vector<ImportPiece> cut_into_pieces(Recording recording,
                                         std::span<const ImportedRows> earlier) {
  const auto [first, last] = std::ranges::minmax(recording.times);
  Cutter cutter(std::move(recording));
  std::vector<ImportPiece> pieces;
  for (const ImportedRows& rows : earlier) {
    if (rows.first < first || rows.first > last) continue;
    if (std::optional<Recording> piece = cutter.take(rows))
      pieces.push_back({std::move(*piece), rows, true});
  }
  if (cutter.done()) return pieces;

  ImportedRows rest = cutter.describe_rest();
  // Rows that share a time are in order of key, and the new ones come later in the file.
  for (const ImportPiece& piece : pieces) {
    rest.session = std::max(rest.session, piece.rows.session + 1);
  }
  pieces.push_back({cutter.take_rest(), std::move(rest)});
  return pieces;
}

bool holds_an_end_of(const Recording& recording, const ImportedRows& rows) {
  const std::size_t row_size = recording.row_size();
  for (std::size_t row = 0; row < recording.size(); ++row) {
    if (recording.times[row] != rows.first && recording.times[row] != rows.last) continue;
    const std::uint64_t hash = hash_of_row(recording, row, row_size);
    if (hash == rows.first_hash || hash == rows.last_hash) return true;
  }
  return false;
}

std::size_t drop_rows_of(const Recording& other, Recording& recording) {
  if (recording.size() == 0) return 0;
  const auto [first, last] = std::ranges::minmax(recording.times);
  Rows near;
  for (std::uint32_t row = 0; row < other.size(); ++row) {
    if (other.times[row] >= first - same_report_within &&
        other.times[row] <= last + same_report_within)
      near.push_back(row);
  }
  // Two files may order their columns differently, or need other types for them.
  Recording theirs = other.select(near);
  Recording own = recording;
  const auto channels = formats::common_channels(own.sensor.channels, theirs.sensor.channels);
  if (!channels || !fit(theirs, *channels) || !fit(own, *channels)) return 0;
  const RowsByTime by_time(own);
  const Duration rounding = by_time.rounding_beside(other);
  for (SensorTime& time : theirs.times) {
    if (const auto same = by_time.near(time, rounding); !same.empty())
      time = own.times[same.front()];
  }
  const std::size_t row_size = own.row_size();
  std::unordered_map<std::uint64_t, std::size_t> counts;
  for (std::size_t row = 0; row < theirs.size(); ++row)
    ++counts[hash_of_row(theirs, row, row_size)];
  Rows kept;
  for (std::uint32_t row = 0; row < own.size(); ++row) {
    const auto same = counts.find(hash_of_row(own, row, row_size));
    if (same == counts.end()) {
      kept.push_back(row);
    } else if (--same->second == 0) {
      counts.erase(same);
    }
  }
  if (kept.size() < own.size()) recording = recording.select(kept);
  return own.size() - kept.size();
}

}  // namespace freezeframe
