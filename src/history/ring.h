// Records that are not final yet, sorted into short spans of time.
//
// When some sensors' paths are 25 ms slower than others', every batch has stamps from 25 ms, and
// every instant has records in many batches. Reading each of them for each step of the frontier
// would multiply the cost, so the records of such a wide batch are copied here once, by stamp.
#pragma once

#include <map>

#include "log/batch_index.h"

namespace freezeframe::storage {

class Ring {
 public:
  using Tables = std::vector<std::shared_ptr<const Records>>;

  explicit Ring(std::size_t bytes_max) : bytes_max_(bytes_max) {}

  // `reached` is the greatest stamp or seal of its stream before it.
  static bool is_wide(const Batch& batch, Instant reached);

  // For a wide batch. Returns whether it took the records, which it does unless it is full.
  bool add(const Batch& batch, const Records& records);

  // Between them these have all that it took up to `through`, but for what was dropped.
  Tables through(Instant through) const;

  // The instant, or else the last before it that does not cut a table in two.
  Instant boundary_by(Instant instant) const;

  // Drops the tables that hold nothing after this instant.
  void drop_through(Instant instant);

 private:
  std::shared_ptr<Records> new_table();

  std::size_t bytes_max_;
  std::size_t bytes_ = 0;
  std::map<Instant, std::shared_ptr<Records>> tables_;  // By the first instant of each.
  std::vector<std::shared_ptr<Records>> spares_;
  std::vector<std::vector<std::uint32_t>> rows_;
};

// The value, to change in place: copied first if anyone else shares it.
template <class T>
T& unshared(std::shared_ptr<T>& value) {
  if (value.use_count() > 1) value = std::make_shared<T>(*value);
  return *value;
}

}  // namespace freezeframe::storage
