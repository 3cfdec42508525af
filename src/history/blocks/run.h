// A run: consecutive records of one sensor, in compressed columns.
#pragma once

#include <array>

#include "history/blocks/column_packer.h"
#include "history/blocks/planes_trial.h"
#include "history/blocks/waveform.h"
#include "history/shape.h"
#include "wire/channel_plan.h"

namespace freezeframe::storage {

// Constant columns take no room, so without a limit a few bytes could claim any length.
constexpr std::size_t run_records_max = 1 << 13;

struct SensorRun {
  SensorId sensor{};
  std::uint32_t layout = 0;  // An index into its block's layouts.
  std::uint32_t count = 0;
  // Its first record comes from before the slice, so that a picture needs no other slice.
  bool carried = false;
  bool in_planes = false;  // Its values are; otherwise they are packed, as the rest always is.
  ByteSpan columns;        // The plain ones; and then the values, unless those are in pages.

  bool has_checksums = false;  // In the first format it has none, and no pages.
  ByteSpan head;               // All of the run but its pages. It ends with its own checksum.
  ByteSpan page_list;          // A `PageEntry` for each channel, or for none.
  ByteSpan pages;
  bool has_all_pages = true;  // Otherwise only those of the channels that a reader has picked.
};

struct PageEntry {
  std::size_t size = 0;
  std::uint32_t checksum = 0;

  static PageEntry next(codec::Reader& list) {
    return {next_varint(list), list.next<std::uint32_t>()};
  }
};

inline std::uint32_t page_checksum(ByteSpan bytes) {
  return static_cast<std::uint32_t>(checksum(bytes));
}

// A run before it is packed, or once it is unpacked.
struct RunColumns {
  SensorId sensor{};
  const Layout* layout = nullptr;
  std::size_t count = 0;
  bool carried = false;
  Column stamps;
  Column leads;  // The sensor's time less the stamp.
  Column logicals;
  Column sessions;
  Column seqs;
  Column flags;
  // Before it is packed: its records' values, end to end, with `row_slack` bytes after them.
  const std::uint8_t* rows = nullptr;
  // Once it is unpacked: all the values of the first channel, then those of the second, and so on.
  Bytes values;

  // In their stored order.
  static constexpr std::array plain_columns{&RunColumns::stamps,   &RunColumns::leads,
                                            &RunColumns::logicals, &RunColumns::sessions,
                                            &RunColumns::seqs,     &RunColumns::flags};

  std::size_t first_own() const { return carried ? 1 : 0; }
  Instant stamp(std::size_t row) const {
    return Instant{Duration{static_cast<std::int64_t>(stamps[row])}};
  }
  std::size_t count_through(Instant instant) const;

  // In either form, the values of the channel that starts `at` bytes into a record.
  Strided channel(std::size_t at, std::size_t size, std::size_t record_size) const {
    if (rows != nullptr) return {rows + at, record_size, size};
    return {values.data() + at * count, size, size};
  }

  // From the values of `count` records, end to end.
  void set_values(const std::uint8_t* records);
};

// The parts of a run that are worth decoding. What stands in place of any other means nothing.
struct RunParts {
  Instant through = Instant::max();
  std::span<const PickedChannel> picks;  // As in a ChannelRun.
  bool keys = true;                      // Otherwise no sessions or sequence numbers.
  Instant from = Instant::min();         // A run that ends before this is given no rows.
};

// Holds working memory, so reuse one.
class RunCodec {
 public:
  // Appends the run. `layout` is the index of its layout.
  void put(Bytes& out, const RunColumns& run, std::uint32_t layout, PlanesTrial& trial,
           BlockFormat format);

  // The next run of a tile. This and those below are safe on any bytes.
  static Result<SensorRun> next(codec::Reader& tile);
  // The same without its pages, whose size it gives too.
  static Result<std::pair<SensorRun, std::size_t>> next_head(codec::Reader& tile);

  // Append to `into` the run's own records stamped in (after, through], or its latest by `at`.
  // The run's layout must be that of the same index in `into`.
  Result<> get_range(const SensorRun& run, Instant after, Instant through, Records& into);
  Result<> get_latest(const SensorRun& run, Instant at, Records& into);

  // From its start, with any carried record, so it may have none. `layouts` are its block's.
  Result<> get_columns(const SensorRun& run, std::span<const Layout> layouts, RunColumns& into,
                       const RunParts& wanted = {});

 private:
  std::uint8_t* put_plain_columns(std::uint8_t* to, const RunColumns& run);
  std::uint8_t* put_channels(std::uint8_t* to, const RunColumns& run, std::size_t record_size);
  std::uint8_t* try_waveform(std::uint8_t* packed, std::uint8_t* end, Strided values,
                             std::size_t count);
  void list_pages(const std::uint8_t* first);
  template <class Take>
  Result<> get_fields(const SensorRun& run, const Layout& layout, codec::Reader& in,
                      std::size_t first, std::size_t last, std::span<const PickedChannel> picks,
                      Take take);
  Result<> get_rows(const SensorRun& run, codec::Reader& in, std::size_t first, std::size_t last,
                    Records& into);

  RunColumns run_;
  std::vector<std::uint32_t> narrow_;
  std::vector<std::uint64_t> wide_;
  Bytes columns_;
  std::vector<const std::uint8_t*> channel_ends_;  // In those.
  Bytes page_list_;
  ColumnPacker packer_;
  WaveformCodec waveforms_;
  bool has_waveform_ = false;  // The run that is being put has.
};

}  // namespace freezeframe::storage
