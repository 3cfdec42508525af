#include "directory/entry_log.h"

#include "base/check.h"
#include "directory/packing.h"
#include "directory/timing.h"

namespace freezeframe::directory {
namespace {

// The node's thread serves live replicas too, so work comes in pieces of well under a millisecond.
constexpr std::size_t page_size = 512 << 10;

}  // namespace

Uptime EntryLog::follow(Now now) {
  const Config* config = replica_.current();
  if (config == nullptr || reading_) return never;
  // A forced recovery leaves a gap in the ids, and may lose what this node's writer had acked.
  auto stream = std::ranges::lower_bound(config->streams, stream_, {}, &Stream::id);
  if (stream != config->streams.end() && stream->closed && taken_ > stream->cut.count) {
    entries_.clear();
    checksums_.clear();
    plain_after_.reset();
    ++restarts_;
    taken_ = 0;
    stream = config->streams.begin();
  }
  for (; stream != config->streams.end(); ++stream, taken_ = 0) {
    stream_ = stream->id;
    if (!stream->closed || taken_ < stream->cut.count) break;
    stream_ = StreamId{raw(stream_) + 1};
  }
  if (stream == config->streams.end()) return never;
  const std::uint64_t delivered = stream->closed ? stream->cut.count : replica_.delivered(stream_);
  if (taken_ >= delivered) return never;
  if (now.steady < read_at_) return read_at_;

  reading_ = true;
  read_at_ = now.steady + timing::repeat_every;
  store_.read_batches(stream_, taken_ + 1, page_size,
                      [this, delivered, alive = std::weak_ptr(alive_)](const auto& batches) {
                        if (alive.expired()) return;
                        reading_ = false;
                        if (!batches || batches->empty()) return;
                        read_at_ = long_ago;
                        for (const Batch& batch : *batches) {
                          if (batch.number <= delivered) take(batch);
                        }
                      });
  return now.steady;
}

void EntryLog::take(const Batch& batch) {
  if (batch.stream != stream_ || batch.number != taken_ + 1) return;
  BatchContent content;
  CHECK(decode_batch(batch, content), "a delivered batch decodes");
  ++taken_;
  if (content.edits.empty()) return;
  checksums_.push_back(checksum_of_entry(entries_.emplace_back(std::move(content.edits))));
  plain_after_.reset();
}

std::optional<std::uint64_t> EntryLog::checksum_of(std::uint64_t number) const {
  if (number == 0 || number > entries_.size()) return std::nullopt;
  return checksums_[number - 1];
}

std::vector<SharedBytes> EntryLog::page(std::uint64_t after) const {
  std::vector<SharedBytes> page;
  std::size_t size = 0;
  for (std::uint64_t next = after; next < entries_.size() && size < page_size; ++next) {
    page.push_back(entries_[next]);
    size += page.back().size();
  }
  return page;
}

const std::vector<SharedBytes>& EntryLog::plain_page(std::uint64_t after) {
  static const std::vector<SharedBytes> none;
  if (after >= entries_.size()) return none;
  if (std::exchange(plain_after_, after) == after) return plain_page_;
  plain_page_.clear();
  EntryChains chains;
  std::size_t size = 0;
  for (std::uint64_t next = after; next < entries_.size() && size < page_size; ++next) {
    Result<SharedBytes> plain = chains.unpack_at(entries_, next);
    if (!plain) break;
    size += plain_page_.emplace_back(std::move(*plain)).size();
  }
  return plain_page_;
}

}  // namespace freezeframe::directory
