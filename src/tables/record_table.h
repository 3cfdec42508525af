// Records as columns. A wide table has a row for each record and a column for each channel. A long
// one has a row for each value, so its size does not depend on what the channels are called.
#pragma once

#include "base/id_table.h"
#include "freezeframe/reader.h"
#include "tables/columns.h"

namespace freezeframe::reads {
struct DecodedRun;
}

namespace freezeframe::tables {

// The columns are `sensor`, `stamp`, `time` and `flags`, and then the channels'.
enum class RecordKind : std::uint8_t {
  range,
  picture,   // With `state` before `flags`.
  pictures,  // Likewise, and with `at` first.
  rejected,  // With `reason` before `flags`.
};

// Some of the records of one page or picture.
struct PagePart {
  const Records& records;
  std::size_t first = 0;
  std::size_t end = records.size();
  Instant at;                        // Of a picture.
  std::span<const Verdict> reasons;  // For each record of the page, if they were rejected.

  std::size_t size() const { return end - first; }
};

class ValueColumns;
class WideValues;

// It never changes, so threads may share it.
class RecordTable {
 public:
  RecordTable(const CatalogView& catalog, RecordKind kind, bool is_long);
  ~RecordTable();

  const std::vector<ColumnSpec>& specs() const { return specs_; }

  // Fails if a record is not of one of the catalogue's sensors.
  Result<> append(const PagePart& part, Rows& rows) const;

  // The same, but `pass_on` is given the rows whenever they make a batch, and must empty them.
  Result<> stream(PagePart part, Rows& rows, const std::function<Result<>(Rows&)>& pass_on,
                  std::optional<std::size_t> batch_rows = {}) const;

  // These are for a wide table of a range.
  bool takes_runs() const { return kind_ == RecordKind::range && wide_ != nullptr; }
  Result<> append(const reads::DecodedRun& run, Rows& rows) const;
  static std::span<const Instant> stamps_in(const Rows& rows);

 private:
  struct Place {
    std::uint32_t label = 0;
    std::uint32_t shape = UINT32_MAX;  // Sensors with the same channels have the same.
  };

  // For each record, its sensor's label and its shape.
  Result<> look_up(const PagePart& part, std::span<std::uint32_t> labels,
                   std::span<std::uint32_t> shapes) const;
  std::vector<std::uint32_t> states_of(const PagePart& part) const;

  std::shared_ptr<const Dataset> dataset_;
  RecordKind kind_;
  bool is_long_;
  std::vector<ColumnSpec> specs_;
  IdTable<Place> places_;
  std::vector<std::shared_ptr<const Schema>> shapes_;
  std::unique_ptr<ValueColumns> values_;
  const WideValues* wide_ = nullptr;  // The same, if they are.
  std::size_t batch_rows_ = 0;
  std::size_t batch_records_ = 0;
};

}  // namespace freezeframe::tables
