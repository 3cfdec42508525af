#include "import/pieces.h"

#include <algorithm>
#include <numeric>

#include "base/bytes.h"
#include "base/fail.h"

namespace freezeframe {
namespace {

using formats::Recording;
using Rows = std::vector<std::uint32_t>;  // Row numbers, rising.

// Leaves room above it for the pieces of a file that grows.
constexpr std::int64_t session_max = UINT32_MAX - (1 << 24);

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
    return {
        .origin = whole_.origin,
        .count = static_cast<std::uint32_t>(rest_.size()),
        .first = time_of(first),
        .last = time_of(last),
        .hash = hash_of(rest_),
        .first_hash = hash_of(first),
        .session = static_cast<std::uint32_t>(std::clamp<std::int64_t>(second, 0, session_max))};
  }

  Recording take_rest() { return extract(std::exchange(rest_, {})); }

 private:
  ByteSpan values_of(std::uint32_t row) const {
    return ByteSpan(whole_.values).subspan(row * row_size_, row_size_);
  }

  std::uint64_t hash_of(std::uint32_t row) const {
    const std::array<std::int64_t, 2> head{whole_.times[row].time_since_epoch().count(),
                                           whole_.flags_of(row)};
    return checksum(values_of(row),
                    checksum({reinterpret_cast<const std::uint8_t*>(head.data()), sizeof head}));
  }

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

Result<std::vector<ImportPiece>> cut_into_pieces(Recording recording,
                                                 std::span<const ImportedRows> earlier) {
  const auto [first, last] = std::ranges::minmax(recording.times);
  Cutter cutter(std::move(recording));
  std::vector<ImportPiece> pieces;
  std::vector<const ImportedRows*> overlapping;
  for (const ImportedRows& rows : earlier) {
    if (rows.first < first || rows.first > last) continue;
    if (std::optional<Recording> piece = cutter.take(rows)) {
      pieces.push_back({std::move(*piece), rows, true});
    } else {
      overlapping.push_back(&rows);
    }
  }
  if (cutter.done()) return pieces;

  ImportedRows rest = cutter.describe_rest();
  for (const ImportedRows* rows : overlapping) {
    if (rows->first_hash != rest.first_hash) continue;
    return fail(ErrorCode::unsafe,
                "{} repeats the first of the {} rows that came from {}, but others are changed or "
                "gone. An archive cannot take rows back: import into a new one",
                rest.origin, rows->count, rows->origin);
  }
  // Rows that share a time are in order of key, and the new ones come later in the file.
  for (const ImportPiece& piece : pieces) {
    rest.session = std::max(rest.session, piece.rows.session + 1);
  }
  pieces.push_back({cutter.take_rest(), std::move(rest)});
  return pieces;
}

}  // namespace freezeframe
