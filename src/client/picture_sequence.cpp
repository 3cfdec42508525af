#include "client/picture_sequence.h"

#include <deque>

#include "client/dataset_reads.h"
#include "client/picture_size.h"

namespace freezeframe {
namespace {

// Pictures are asked for ahead, so that they do not wait for each other's round trips.
constexpr std::size_t pictures_ahead_max = 32;
constexpr std::size_t bytes_ahead_max = 64 << 20;

}  // namespace

Result<> read_picture_sequence(
    Reader& reader, std::int64_t count, const std::function<Instant(std::int64_t)>& instant_of,
    const ReadOptions& options,
    const std::function<Result<>(std::int64_t, const Result<Picture>&)>& each) {
  std::deque<std::future<Result<Picture>>> asked;
  std::size_t ahead = 1;
  for (std::int64_t nth = 0, next = 0; nth < count; ++nth, asked.pop_front()) {
    for (; next < count && asked.size() < ahead; ++next) {
      asked.push_back(reads::launch<Picture>(
          [&](auto done) { reader.async_at(instant_of(next), options, done); }));
    }
    const Result<Picture> picture = asked.front().get();
    if (picture) {
      const std::size_t bytes =
          picture_bytes(picture->records->size(), picture->records->values.size());
      ahead = std::min(bytes_ahead_max / (bytes + 1) + 1, pictures_ahead_max);
    }
    TRY(each(nth, picture));
  }
  return {};
}

}  // namespace freezeframe
