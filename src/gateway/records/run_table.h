// Records as a gateway keeps them, numbered in the order in which they came. Evenly spaced records
// of one sensor form a **run**, which has their keys and times, and becomes a streak of the batch.
// A run has a stretch of **cells** to itself, one for each record's ticket and values. So all later
// work is done once for a run, but for the copy of its cells.
#pragma once

#include <functional>
#include <ranges>

#include "gateway/records/layouts.h"
#include "gateway/records/own_flags.h"
#include "wire/batch.h"
#include "wire/key_runs.h"
#include "wire/sheet_writer.h"

namespace freezeframe::gateway {

// The row in which a record lies, among a stream's drafts. Each run has one to its sensor's record
// before it. The numbers wrap, so a link may lead astray, and only the key proves a match.
class Link {
 public:
  static constexpr std::uint32_t nowhere = (1 << 15) - 1;

  Link() = default;
  Link(std::uint64_t batch, bool rejected, std::size_t row)
      : bits_(static_cast<std::uint32_t>(batch << 16 | (rejected ? nowhere + 1 : 0) |
                                         (row & nowhere))) {}

  std::uint32_t batch() const { return bits_ >> 16; }
  bool rejected() const { return (bits_ & (nowhere + 1)) != 0; }
  std::uint32_t row() const { return bits_ & nowhere; }

 private:
  std::uint32_t bits_ = nowhere;
};

// How a sensor's latest run may go on. It lies with the rest of the sensor's state, since reading
// the run in its table would miss the cache twice. See journal/runs-in-the-gateway.md.
struct RunEnd {
  using Numbers = OpenStreak::Numbers;
  using Steps = std::array<std::uint32_t, streak_lines>;
  static constexpr std::uint8_t count_max = 255;

  // False unless the record is exactly on the lines.
  [[gnu::always_inline]] bool step_to(std::uint64_t seq, std::uint64_t stamp, std::uint64_t time) {
    if (seq != last[0] + step[0] || stamp != last[1] + step[1] || time != last[2] + step[2] ||
        !may_share_a_streak(seq, last[0])) {
      return false;
    }
    last = {seq, stamp, time};
    return true;
  }

  Numbers last{};                                               // On the lines, with no wobble.
  Steps step{1, Line::wobbly_step_min, Line::wobbly_step_min};  // A new run starts with the last's.
  std::uint32_t session = 0;
  std::uint32_t flags = 0;
  std::uint32_t table = 0;  // See `RunTable::clear`.
  std::uint32_t cell = 0;   // Where the next one starts.
  std::uint16_t run = 0;
  std::uint8_t count = count_max;
  std::uint8_t room = 1;  // In cells. A new run starts with about as many.
};

class RunTable {
 public:
  explicit RunTable(const Layouts& layouts) : layouts_(&layouts) {}

  // Keeps the memory. If runs are to grow in it, each use of any table needs a serial of its own.
  void clear(std::uint32_t serial = 0);

  // Starts a run. `flags` replaces the offer's own. Gives the row.
  std::size_t add(const Offer& offer, std::uint32_t flags, Stamp stamp, std::uint32_t layout,
                  Link earlier = {});

  // The same, but it joins its sensor's latest run if it can. The layout must be that run's.
  [[gnu::always_inline]] std::size_t add_to(RunEnd& end, const Offer& offer, std::uint32_t flags,
                                            Stamp stamp, std::uint32_t layout, Link earlier) {
    if (size_ >= row_room_) [[unlikely]]
      make_room(1, 0, 0);
    if (!offer.causes.empty() || (flags & unjudged) != 0) [[unlikely]]
      keep_the_rest(offer, flags);
    Place place{end.run};
    if (end.table != serial_ || end.session != offer.key.session || end.flags != flags ||
        stamp.logical != 0 || earlier.rejected()) {
      place.run = begin_run(end, offer, flags, stamp, layout, earlier);
    } else if (end.count >= end.room ||
               !end.step_to(offer.key.seq, number_of(stamp.instant), number_of(offer.time))) {
      place = place_off_the_lines(end, offer, stamp.instant, layout, earlier);
    }
    const std::size_t row = size_++;
    const std::size_t size = offer.values.size();
    const std::uint64_t ticket = offer.ticket;
    const std::uint8_t* const values = offer.values.data();
    std::uint8_t* const cell = cells_.data() + end.cell;
    end.cell += static_cast<std::uint32_t>(values_at + size);
    bytes_ += row_bytes + size;
    rows_[row] = place.run << 8 | end.count++;
    __builtin_prefetch(cell + 128, 1);
    store(cell, ticket);
    store(cell + wobbles_at, place.wobbles);
    copy_values(cell + values_at, values, size);
    return row;
  }

  // A run comes back from the batch that it was written to, with a ticket for each record.
  void add(const Streak& streak, std::uint32_t layout, const std::uint64_t* tickets);

  // Of the rows that are about to be added so, which `effects` counts from zero.
  void add_causes(std::span<const Token> causes, std::span<const std::uint32_t> effects);

  // The first records of a run, as far as they are numbered one by one and name no cause.
  struct Stretch {
    Offer first;  // Without its values.
    std::uint32_t count = 0;
    Instant first_stamp;
    Instant last_stamp;
    std::uint32_t layout = 0;
    bool is_whole = false;  // Otherwise its run may go on.
  };

  // Shows `takes` the stretch of each of the other's runs, in order, and adds those for which it
  // gives the sensor's latest link. This is what `batch` saves. Gives the rows that are left.
  using Takes = std::function<Link*(const Stretch&)>;
  std::vector<std::uint32_t> take_runs(const RunTable& from, std::uint64_t batch,
                                       const Takes& takes);

  // Adds its records' keys, in no order. Gives the least stamp.
  Instant list_keys(KeyRuns& keys) const;

  std::size_t size() const { return size_; }
  auto sensors() const { return runs() | std::views::transform(&Run::sensor); }  // With repeats.

  // About the most that it takes in memory, or encoded.
  std::size_t bytes() const { return bytes_; }

  // It is valid until the table changes.
  Record record(std::size_t row) const { return record_of(run_of(row), nth_of(row)); }

  // The record with this key, in the row's run and as far as that row. If there is none, `earlier`
  // leads to the sensor's record before that run.
  std::optional<Record> find(std::size_t row, const Key& key, Link& earlier) const;
  bool any_has(std::uint32_t flags) const;

  // Calls `visit(offer, stamp, layout)` for each row, in order. It may change the offer.
  template <class Visit>
  void for_each(Visit visit) const {
    for_each(std::views::iota(std::size_t{0}, size_), visit);
  }

  // The same for some rows, which must include every effect.
  template <class Rows, class Visit>
  void for_each(const Rows& rows, Visit visit) const {
    for (std::size_t cause = 0; const std::size_t row : rows) {
      const Record kept = record(row);
      const std::size_t first_cause = cause;
      while (cause < effects_.size() && effects_[cause] == row) ++cause;
      Offer offer{kept.key,
                  kept.time,
                  kept.flags,
                  kept.values,
                  {causes_.data() + first_cause, cause - first_cause},
                  load<std::uint64_t>(kept.values.data() - values_at)};
      if (row < arrivals_.size()) set_came(offer, arrivals_[row]);
      visit(offer, kept.stamp.instant, run_of(row).layout);
    }
  }

  // Every row's causes, and for each of them the row.
  const std::vector<Token>& causes() const { return causes_; }
  const std::vector<std::uint32_t>& effects() const { return effects_; }

  // When each row came, as far as the last that is `unjudged`. Those of other rows mean nothing.
  const std::vector<Uptime>& arrivals() const { return arrivals_; }

  // These replace the contents of their arguments with the rows, in order.
  void copy_to(Records& records) const;
  void list_tickets(std::vector<std::uint64_t>& tickets) const;

  // ---- In a batch's order: by layout, then by sensor. Nothing may be added afterwards ----

  // The body of a batch that saves them, without the gateway's own flags. `sheets` is borrowed.
  Body encode(SheetWriter& sheets, const BatchContent& rest);

  // Then: the rows as they lie there, and their tickets.
  std::vector<std::uint32_t> order() const;
  std::span<const std::uint64_t> tickets() const { return std::span(tickets_).first(size_); }

 private:
  struct alignas(64) Run {
    SensorId sensor{};
    std::uint32_t session = 0;
    RunEnd::Numbers first{};
    RunEnd::Steps step{};
    std::uint32_t logical = 0;
    std::uint32_t flags = 0;
    std::uint32_t layout = 0;
    Link earlier;            // Of its first record.
    std::uint32_t cell = 0;  // Where its first one starts.
  };

  // A byte for each line.
  using Wobbles = std::uint32_t;

  struct Place {
    std::uint32_t run = 0;
    Wobbles wobbles = 0;
  };

  // A run's cells.
  struct Cells {
    std::uint32_t first_byte = 0;
    std::uint32_t count = 0;
  };

  // A cell starts with the ticket.
  static constexpr std::size_t wobbles_at = sizeof(std::uint64_t);
  static constexpr std::size_t values_at = wobbles_at + sizeof(Wobbles);

  static constexpr std::size_t row_bytes = 40;
  static constexpr std::size_t run_bytes = 28;

  template <class Time>
  static std::uint64_t number_of(Time time) {
    return static_cast<std::uint64_t>(time.time_since_epoch().count());
  }
  static std::int8_t wobble_of(Wobbles wobbles, std::size_t line) {
    return static_cast<std::int8_t>(wobbles >> (8 * line));
  }
  std::span<const Run> runs() const { return {runs_.data(), run_count_}; }
  const Run& run_of(std::size_t row) const { return runs_[rows_[row] >> 8]; }
  std::uint32_t nth_of(std::size_t row) const { return rows_[row] & 0xFF; }
  std::size_t cell_size(const Run& run) const {
    return values_at + layouts_->values_size(run.layout);
  }

  Record record_of(const Run& run, std::uint32_t nth) const {
    const std::size_t size = cell_size(run);
    const std::uint8_t* const cell = cells_.data() + run.cell + nth * size;
    const auto at = [&, wobbles = load<Wobbles>(cell + wobbles_at)](std::size_t line) {
      return run.first[line] + std::uint64_t{nth} * run.step[line] +
             static_cast<std::uint64_t>(wobble_of(wobbles, line));
    };
    return {{run.sensor, run.session, at(0)}, {Instant{Duration(at(1))}, run.logical},
            SensorTime{Duration(at(2))},      run.flags,
            &layouts_->all()[run.layout],     {cell + values_at, size - values_at}};
  }

  // How many records each run has. It is valid until the next call, of any table on this thread.
  std::span<std::uint8_t> count_runs() const;

  // What it adds is zeroed and may be cut off again, so it adds little.
  void make_room(std::size_t rows, std::size_t runs, std::size_t cell_bytes);
  std::uint32_t take_cells(std::size_t bytes);
  Run& add_whole(const Run& run, std::uint32_t count);
  std::uint32_t begin_run(RunEnd& end, const Offer& offer, std::uint32_t flags, Stamp stamp,
                          std::uint32_t layout, Link earlier);
  Place place_off_the_lines(RunEnd& end, const Offer& offer, Instant stamp, std::uint32_t layout,
                            Link earlier);
  std::optional<Wobbles> bend(RunEnd& end, std::uint64_t seq, std::uint64_t stamp,
                              std::uint64_t time);
  void widen(RunEnd& end, std::size_t cell_size);
  void keep_the_rest(const Offer& offer, std::uint32_t flags);
  // Fetches a run that comes a little after this entry of `run_order_`.
  [[gnu::always_inline]] void prefetch_after(const std::uint32_t& entry) const {
    __builtin_prefetch(&runs_[(&entry)[std::min<std::ptrdiff_t>(24, &run_order_.back() - &entry)]]);
  }
  void sort_runs();
  std::size_t write_sheet(SheetWriter& sheets, std::span<const std::uint32_t> its_runs,
                          std::span<Cells> cells);
  std::uint32_t gather_wobbles(std::span<const Cells> cells, std::size_t cell_size,
                               SheetWriter::WholeSheet& sheet) const;

  const Layouts* layouts_;
  std::size_t size_ = 0;
  std::size_t row_room_ = 0;
  std::size_t bytes_ = 0;
  std::uint32_t serial_ = 0;
  std::uint32_t run_count_ = 0;
  std::size_t cells_used_ = 0;  // In bytes.
  Wobbles any_wobbles_ = 0;

  // These three keep their length from one use to the next.
  Bytes cells_;
  std::vector<std::uint32_t> rows_;  // Each one's run, and then a byte for its place there.
  std::vector<Run> runs_;

  std::vector<Token> causes_;
  std::vector<std::uint32_t> effects_;
  std::vector<Uptime> arrivals_;

  // Once it is encoded, in the batch's order.
  std::vector<std::uint32_t> run_order_;
  std::vector<std::uint64_t> tickets_;
};

}  // namespace freezeframe::gateway
