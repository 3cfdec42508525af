// Decodes a scan's windows: into pages of records, or a run at a time for a table of columns.
#pragma once

#include <map>

#include "history/reading/radix_order.h"
#include "reader/scan_window.h"

namespace freezeframe::reads {

struct RecordPage {
  Records records;
  std::vector<Verdict> reasons;  // In the late log, one for each record.
};

// Consecutive records of one sensor: rows [first, first + count) of `columns`.
struct DecodedRun {
  const storage::RunColumns& columns;  // For all but the values.
  std::size_t first = 0;
  std::size_t count = 0;
  const Layout* layout = nullptr;               // Of the channels that were picked.
  std::span<const std::uint8_t* const> values;  // For each of those, from row `first` on.

  // Each writes `count` of them.
  void put_stamps(Instant* to) const;
  void put_times(const Instant* stamps, SensorTime* to) const;
  void put_flags(std::uint32_t* to) const;
};

// Holds working memory, so reuse one.
class WindowDecoder {
 public:
  // They fit the second-level cache, and are valid until the next call.
  Result<std::span<RecordPage>> pages_of(const ScanWindow& window);

  // Whether `decode_runs` and `order_by` can do for it. It may have records of the log, or one
  // sensor's from two groups, whose order only their keys can tell.
  bool list_runs(const ScanWindow& window);

  // Of those that were just listed. Their keys are left out.
  using TakeRun = std::function<Result<>(DecodedRun&)>;
  Result<> decode_runs(const ScanWindow& window, const TakeRun& take) {
    return decode_listed(window, false, take);
  }

  // The order of the rows that were just decoded, given their stamps. Empty if they are in it.
  std::span<const std::uint32_t> order_by(std::span<const Instant> stamps);

 private:
  struct Listed {
    const storage::SensorRun* run;
    const ScanPage* page;
  };
  // What is kept of the runs of one layout and one choice of channels.
  struct Shape {
    Layout layout;
    std::vector<std::size_t> offsets;  // Of those channels in a stored record.
  };

  const Shape& shape_of(const Layout& stored, const ChannelRun& wanted);
  Result<> decode_listed(const ScanWindow& window, bool with_keys, const TakeRun& take);
  void note_for_order(const DecodedRun& run);
  RecordPage& add_page();
  Result<> add_unordered(const ScanWindow& window);
  void add_ordered(const RecordPage& all);

  std::vector<Listed> listed_;
  std::map<std::pair<const Layout*, const ChannelRun*>, Shape> shapes_;  // Of one window.
  storage::RunCodec codec_;
  storage::RunColumns columns_;
  std::vector<const std::uint8_t*> values_;

  std::size_t rows_ = 0;
  Instant last_stamp_;
  bool is_in_order_ = true;
  std::vector<std::int64_t> logicals_;  // Up to the last run that has any.
  storage::RadixOrder order_;

  RecordPage unordered_;
  std::vector<RecordPage> pages_;
  std::size_t pages_used_ = 0;
};

}  // namespace freezeframe::reads
