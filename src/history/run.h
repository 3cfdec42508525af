// A run: consecutive records of one sensor, in compressed columns.
#pragma once

#include "base/codec.h"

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
  ByteSpan columns;
};

// Holds working memory, so reuse one.
class RunCodec {
 public:
  // Appends these rows, which have one sensor and one layout, as a run.
  void put(Bytes& out, const Records& records, std::span<const std::uint32_t> rows,
           std::uint32_t layout, bool carried);

  // The next run of a tile. This and the two below are safe on any bytes.
  static Result<SensorRun> next(codec::Reader& tile);

  // Append to `into` the run's own records stamped in (after, through], or its latest by `at`.
  // The run's layout must be that of the same index in `into`.
  Result<> get_range(const SensorRun& run, Instant after, Instant through, Records& into);
  Result<> get_latest(const SensorRun& run, Instant at, Records& into);

 private:
  template <class ValueAt>
  void put_column(std::span<const std::uint32_t> rows, ValueAt value_at);
  bool put_values(const Records& records, std::span<const std::uint32_t> rows);
  Result<> get_values(const SensorRun& run, const Layout& layout, codec::Reader& in,
                      std::size_t first, std::size_t last, std::uint8_t* values);
  void get_stamps(const SensorRun& run, codec::Reader& in);
  std::size_t count_through(Instant instant) const;
  Result<> get_rows(const SensorRun& run, codec::Reader& in, std::size_t first, std::size_t last,
                    Records& into);

  std::vector<std::uint64_t> stamps_;
  std::vector<std::uint64_t> column_;
  Bytes columns_;
};

}  // namespace freezeframe::storage
