#include "history/ring.h"

#include "history/timing.h"

namespace freezeframe::storage {
namespace {

// A table covers 2.1 ms. Shorter ones would split each batch into more and smaller copies.
constexpr unsigned table_bits = 21;
constexpr Duration table_span{1 << table_bits};

// As many as one step of the edge drops.
constexpr std::size_t spares_max = 16;

Instant table_of(Instant stamp) {
  return Instant{Duration{stamp.time_since_epoch().count() & -table_span.count()}};
}

std::size_t bytes_of(const Records& records) {
  constexpr std::size_t columns = 52;
  return records.size() * columns + records.values.size();
}

}  // namespace

// While a seal stands still, long batches follow one another with no overlap. Copying those would
// gain nothing, and would take fresh memory on every node just when it has a backlog.
bool Ring::is_wide(const Batch& batch, Instant reached) {
  return batch.least <= batch.greatest && batch.seal != beginning_of_time &&
         reached >= batch.least + timing::wide_batch_min / 2 &&
         batch.greatest - std::max(batch.least, batch.seal) >= timing::wide_batch_min &&
         batch.greatest - batch.least <= timing::wide_batch_max;
}

bool Ring::add(const Batch& batch, const Records& records) {
  if (bytes_ > bytes_max_) return false;
  const Instant first = table_of(batch.least);
  const std::size_t tables = ((batch.greatest - first).count() >> table_bits) + 1;
  if (rows_.size() < tables) rows_.resize(tables);
  for (std::uint32_t row = 0; row < records.size(); ++row) {
    rows_[(records.stamp[row] - first).count() >> table_bits].push_back(row);
  }
  for (std::size_t i = 0; i < tables; ++i) {
    if (rows_[i].empty()) continue;
    std::shared_ptr<Records>& table = tables_[first + table_span * static_cast<std::int64_t>(i)];
    if (!table) table = new_table();
    unshared(table).append(records, rows_[i]);
    rows_[i].clear();
  }
  bytes_ += bytes_of(records);
  return true;
}

std::shared_ptr<Records> Ring::new_table() {
  if (spares_.empty()) return std::make_shared<Records>();
  std::shared_ptr<Records> table = std::move(spares_.back());
  spares_.pop_back();
  return table;
}

Ring::Tables Ring::through(Instant through) const {
  Tables tables;
  for (auto table = tables_.begin(); table != tables_.end() && table->first <= through; ++table) {
    tables.push_back(table->second);
  }
  return tables;
}

Instant Ring::boundary_by(Instant instant) const {
  const Instant table = table_of(instant + 1ns);
  return tables_.contains(table) ? table - 1ns : instant;
}

void Ring::drop_through(Instant instant) {
  while (!tables_.empty() && tables_.begin()->first + table_span - 1ns <= instant) {
    std::shared_ptr<Records> table = std::move(tables_.extract(tables_.begin()).mapped());
    bytes_ -= bytes_of(*table);
    if (table.use_count() > 1 || spares_.size() == spares_max) continue;
    table->clear();
    spares_.push_back(std::move(table));
  }
}

}  // namespace freezeframe::storage
