#include "history/batch_digester.h"

#include <cstring>

#include "base/vectorised.h"
#include "history/digest.h"
#include "log/entry.h"
#include "wire/table_view.h"

namespace freezeframe::storage {
namespace {

// Sensors are marked this many at a time, which is quick if they follow one another.
constexpr std::size_t chunk_rows = 128;

// Sensors with ids further apart are not tracked.
constexpr std::size_t sensor_span_max = 1 << 16;

// Each batch is compared with all that wait, so this bounds the work: about 3 us. It lets 4,000
// sensors take 100 ms to report in turn.
constexpr std::size_t waiting_marks_max = 128 << 10;
constexpr std::size_t waiting_batches_max = 32;

// Batches differ in length, so even in a steady stream a few in a row may supersede nothing.
constexpr std::uint64_t steady_for_batches = 3;

// Past these, a stream's sensors and counts are met anew.
constexpr std::size_t met_span_max = 1 << 20;
constexpr std::size_t met_counts_max = 4;

// Returns whether any was not set.
VECTORISED bool set_marks(std::uint8_t* __restrict marks, std::span<const std::uint8_t> set) {
  std::uint8_t added = 0;
  for (std::size_t i = 0; i < set.size(); ++i) {
    added |= set[i] & ~marks[i];
    marks[i] |= set[i];
  }
  return added != 0;
}

VECTORISED void clear_marks(std::span<std::uint8_t> marks, const std::uint8_t* __restrict cleared) {
  for (std::size_t i = 0; i < marks.size(); ++i) marks[i] &= ~cleared[i];
}

// Counted from the table's least sensor.
VECTORISED void mark(const TableView& table, std::vector<std::uint8_t>& has) {
  std::array<std::uint32_t, chunk_rows> room;  // NOLINT(*-member-init)
  for (std::size_t first = 0; first < table.size(); first += chunk_rows) {
    const std::span places(room.data(), std::min(chunk_rows, table.size() - first));
    table.sensors().unpack(first, places, [least = table.sensors().base](std::size_t, auto id) {
      return static_cast<std::uint32_t>(id - least);
    });
    std::uint32_t greatest = 0;
    std::uint32_t strays = 0;
    for (std::uint32_t next = places.front(); const std::uint32_t place : places) {
      greatest = std::max(greatest, place);
      strays |= place ^ next++;
    }
    if (greatest >= has.size()) has.resize(greatest + 1);
    std::uint8_t* __restrict marks = has.data();
    if (strays == 0) {
      std::fill_n(marks + places.front(), places.size(), 1);
    } else {
      for (const std::uint32_t place : places) marks[place] = 1;
    }
  }
}

}  // namespace

// Session 0 has automatic keys, which come in any order, and may have counted ones too.
bool BatchDigester::Coverage::is_counted_on_by(const Coverage& later) const {
  if (later.session != session) return false;
  if (std::max(seqs.second, later.seqs.second) < automatic_seq_min) return true;
  return seqs.first >= automatic_seq_min && later.seqs.first > seqs.second;
}

bool BatchDigester::Coverage::strike(const Coverage& later) {
  const std::uint64_t first = std::max(least_sensor, later.least_sensor);
  const std::uint64_t end =
      std::min(least_sensor + has.size(), later.least_sensor + later.has.size());
  if (!is_counted_on_by(later) || first >= end) return false;
  clear_marks(std::span(has).subspan(first - least_sensor, end - first),
              &later.has[first - later.least_sensor]);
  struck_through = std::max(struck_through, later.greatest);
  return std::memchr(has.data(), 1, has.size()) == nullptr;
}

bool BatchDigester::Met::add(const Coverage& batch) {
  const std::uint64_t end = batch.least_sensor + batch.has.size();
  const std::uint64_t least = std::min(least_sensor, batch.least_sensor);
  if (has.empty() || std::max(end, least_sensor + has.size()) - least > met_span_max) {
    *this = {batch.least_sensor, batch.has};
    return true;
  }
  has.insert(has.begin(), std::exchange(least_sensor, least) - least, 0);
  has.resize(std::max<std::size_t>(has.size(), end - least));
  return set_marks(has.data() + (batch.least_sensor - least), batch.has);
}

// The sensor tails must see such a batch, since what has expired goes by when a count began.
bool BatchDigester::may_begin_a_count(Waiting& waiting) const {
  const std::pair count(next_.session, next_.seqs.first >= automatic_seq_min);
  if (!count.second && next_.seqs.second >= automatic_seq_min) return true;
  if (waiting.met.size() >= met_counts_max && !waiting.met.contains(count)) waiting.met.clear();
  return waiting.met[count].add(next_);
}

void BatchDigester::supersede(const Batch& batch, Waiting& waiting, Digested& digested) {
  std::vector<std::uint8_t> spare;
  std::size_t marks = next_.has.size();
  for (std::size_t place = waiting.batches.size(), kept = 1; place-- > 0;) {
    Coverage& earlier = waiting.batches[place];
    if (batch.least > earlier.greatest && earlier.strike(next_)) {
      digested.superseded.push_back({earlier.number, earlier.struck_through});
      waiting.steady_through = batch.number + steady_for_batches;
    } else {
      marks += earlier.has.size();
      if (marks <= waiting_marks_max && ++kept <= waiting_batches_max) continue;
    }
    spare = std::move(earlier.has);
    waiting.batches.erase(waiting.batches.begin() + static_cast<std::ptrdiff_t>(place));
  }
  if (!may_begin_a_count(waiting))
    waiting.batches.push_back(std::exchange(next_, {.has = std::move(spare)}));
  digested.steady = batch.number <= waiting.steady_through;
}

std::optional<BatchDigester::Digested> BatchDigester::digest(const Batch& batch) {
  const std::optional<TableView> table = TableView::of(batch);
  if (!table) return {};

  // Within one session of a live sensor, a later stamp means a later key. In an archive it may not.
  const bool tracked = batch.seal != beginning_of_time && table->sessions().width == 0 &&
                       std::size_t{1} << 8 * table->sensors().width <= sensor_span_max;
  next_.number = batch.number;
  next_.greatest = batch.greatest;
  next_.session = table->sessions().base;
  next_.seqs = {};
  if (tracked && next_.session == 0) next_.seqs = table->seqs_of(0, table->size());
  next_.least_sensor = static_cast<std::uint32_t>(table->sensors().base);
  next_.has.clear();

  TimeSpan stamps;
  Digested digested{static_cast<std::uint32_t>(table->size()), digest_of(*table, stamps)};
  if (stamps != TimeSpan{batch.least, batch.greatest}) return {};

  if (tracked) {
    mark(*table, next_.has);
    supersede(batch, streams_[batch.stream], digested);
  }
  return digested;
}

}  // namespace freezeframe::storage
