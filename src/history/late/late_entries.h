// Entries of the late log: rejected records, each with its reason and its logging stamp.
#pragma once

#include "wire/batch.h"
#include "wire/frame_keys.h"

namespace freezeframe::storage {

// Whether the view with late records shows such an entry. The time of a `future` record is known
// to be wrong, and a `conflict` is not the record that its key stands for.
inline bool is_shown(Verdict reason, Instant base_time) {
  return reason != Verdict::future && reason != Verdict::conflict &&
         base_time > beginning_of_time && base_time < end_of_time;
}

struct LateEntries {
  Records records;  // The stamp of each is its base time.
  std::vector<Verdict> reasons;
  std::vector<Instant> logged;

  std::size_t size() const { return records.size(); }
  bool empty() const { return records.empty(); }
  bool shows(std::size_t row) const { return is_shown(reasons[row], records.stamp[row]); }

  bool stands_for_its_key(std::size_t row) const {
    return freezeframe::stands_for_its_key(reasons[row], records[row].key);
  }

  void append(const Records& rejected, std::span<const Verdict> why, Instant logged_at);
  void append(const LateEntries& from, std::span<const std::uint32_t> rows);
  void append(const LateEntries& from);
  void clear();

  // The rows for which `wanted(row)` holds, and a table of just those.
  template <class Wanted>
  std::vector<std::uint32_t> rows_where(Wanted wanted) const {
    std::vector<std::uint32_t> rows;
    for (std::uint32_t row = 0; row < size(); ++row) {
      if (wanted(row)) rows.push_back(row);
    }
    return rows;
  }
  template <class Wanted>
  void keep_where(Wanted wanted) {
    const std::vector<std::uint32_t> rows = rows_where(wanted);
    if (rows.size() < size()) *this = only(rows);
  }
  LateEntries only(std::span<const std::uint32_t> rows) const;
};

}  // namespace freezeframe::storage
