// Records as a gateway keeps them, numbered in the order in which they came. Evenly spaced records
// of one sensor form a **run**, which has their keys and times, and becomes a streak of the batch.
// So each record is a small row and its values, and most later work is done once for a run.
#pragma once

#include <functional>
#include <ranges>

#include "gateway/records/layouts.h"
#include "gateway/records/own_flags.h"
#include "wire/batch.h"
#include "wire/key_runs.h"
#include "wire/sheet_writer.h"

namespace freezeframe::gateway {

// The row in which a record lies, among a stream's drafts. Each record has one to its sensor's
// record before it. The numbers wrap, so a link may lead astray, and only the key proves a match.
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

// A byte for a record's place in its run, and then one for the wobble of each line.
using RunPlace = std::uint32_t;

// How a sensor's latest run may go on. It lies with the rest of the sensor's state, since reading
// the run in its table would miss the cache twice. See journal/runs-in-the-gateway.md.
struct RunEnd {
  using Numbers = OpenStreak::Numbers;
  using Steps = std::array<std::uint32_t, streak_lines>;
  static constexpr std::uint32_t count_max = 256;

  // Zero if the record does not fit.
  [[gnu::always_inline]] RunPlace extend(std::uint64_t seq, std::uint64_t stamp,
                                         std::uint64_t time) {
    if (count == count_max || !may_share_a_streak(seq, last[0])) return 0;
    if (seq != last[0] + step[0] || stamp != last[1] + step[1] || time != last[2] + step[2])
      return extend_off_the_lines(seq, stamp, time);
    last = {seq, stamp, time};
    return count++;
  }
  RunPlace extend_off_the_lines(std::uint64_t seq, std::uint64_t stamp, std::uint64_t time);

  // In place of a run's second place, if that record has changed the steps.
  static constexpr RunPlace stepped = 1 << 8;

  Numbers last{};                                               // On the lines, with no wobble.
  Steps step{1, Line::wobbly_step_min, Line::wobbly_step_min};  // A new run starts with the last's.
  std::uint32_t session = 0;
  std::uint32_t logical = 0;
  std::uint32_t flags = 0;
  std::uint32_t table = 0;  // See `RunTable::clear`.
  std::uint16_t run = 0;
  std::uint16_t count = count_max;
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
    const std::size_t size = offer.values.size();
    if (size_ >= row_room_ || values_size_ + size > values_room_) [[unlikely]]
      make_room(1, 0, size);
    if (!offer.causes.empty() || (flags & unjudged) != 0) [[unlikely]]
      keep_the_rest(offer, flags);
    RunPlace place = 0;
    if (end.table == serial_ && end.session == offer.key.session && end.flags == flags &&
        end.logical == stamp.logical && !earlier.rejected()) {
      place = end.extend(offer.key.seq, number_of(stamp.instant), number_of(offer.time));
    }
    std::uint32_t run = end.run;
    if (place == 0) {
      run = begin_run(end, offer, flags, stamp, layout, earlier);
    } else if (place == RunEnd::stepped) [[unlikely]] {
      runs_[run].step = end.step;
      place = 1;
    }
    const std::size_t row = size_++;
    const std::size_t at = values_size_;
    values_size_ = at + size;
    bytes_ += row_bytes + size;
    Row* const kept = &rows_[row];
    std::uint8_t* const to = values_.data() + at;
    // The memory was last used some batches ago, and has left the cache.
    __builtin_prefetch(kept + 32, 1);
    __builtin_prefetch(to + 768, 1);
    kept->run = run;
    kept->place = place;
    kept->ticket = offer.ticket;
    kept->first_byte = static_cast<std::uint32_t>(at);
    kept->earlier = earlier;
    copy_values(to, offer.values.data(), size);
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
  Record record(std::size_t row) const {
    const Row& kept = rows_[row];
    const Run& run = runs_[kept.run];
    return {{run.sensor, run.session, run.at(0, kept.place)},
            {Instant{Duration(run.at(1, kept.place))}, run.logical},
            SensorTime{Duration(run.at(2, kept.place))},
            run.flags,
            &layouts_->all()[run.layout],
            {values_.data() + kept.first_byte, layouts_->values_size(run.layout)}};
  }

  // The sensor's last record before this row that may have the key. A run's keys rise.
  Link earlier(std::size_t row, const Key& key) const {
    const Run& run = runs_[rows_[row].run];
    const bool may_be_in_run = key.session == run.session && key.seq >= run.first[0] &&
                               key.seq < run.at(0, rows_[row].place);
    return may_be_in_run ? rows_[row].earlier : run.earlier;
  }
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
                  rows_[row].ticket};
      if (row < arrivals_.size()) set_came(offer, arrivals_[row]);
      visit(offer, kept.stamp.instant, runs_[rows_[row].run].layout);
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
    Link earlier;  // Of its first record.

    std::uint64_t at(std::size_t line, RunPlace place) const {
      return first[line] + std::uint64_t{place & 0xFF} * step[line] +
             static_cast<std::uint64_t>(wobble_of(place, line));
    }
  };

  struct Row {
    std::uint32_t run = 0;
    RunPlace place = 0;
    std::uint64_t ticket = 0;
    std::uint32_t first_byte = 0;
    Link earlier;
  };

  // Where a run lies in its batch.
  struct Target {
    std::uint32_t count = 0;
    std::uint32_t start = 0;       // Among the records.
    std::uint32_t first_byte = 0;  // In the sheets.
    std::uint32_t values_size = 0;
  };

  static constexpr std::size_t row_bytes = 40;
  static constexpr std::size_t run_bytes = 28;

  template <class Time>
  static std::uint64_t number_of(Time time) {
    return static_cast<std::uint64_t>(time.time_since_epoch().count());
  }
  static std::int8_t wobble_of(RunPlace place, std::size_t line) {
    return static_cast<std::int8_t>(place >> (8 * (line + 1)));
  }
  std::span<const Run> runs() const { return {runs_.data(), run_count_}; }
  // What it adds is zeroed and may be cut off again, so it adds little.
  void make_room(std::size_t rows, std::size_t runs, std::size_t values_size);
  std::uint32_t begin_run(RunEnd& end, const Offer& offer, std::uint32_t flags, Stamp stamp,
                          std::uint32_t layout, Link earlier);
  void keep_the_rest(const Offer& offer, std::uint32_t flags);
  // Fetches a run that comes a little after this entry of `run_order_`.
  [[gnu::always_inline]] void prefetch_after(const std::uint32_t& entry) const {
    __builtin_prefetch(&runs_[(&entry)[std::min<std::ptrdiff_t>(24, &run_order_.back() - &entry)]]);
  }
  void sort_runs();
  void arrange();
  std::size_t write_sheet(SheetWriter& sheets, std::span<const std::uint32_t> its_runs);
  void place_rows(std::uint8_t* sheets);

  const Layouts* layouts_;
  std::size_t size_ = 0;
  std::size_t row_room_ = 0;
  std::size_t values_size_ = 0;
  std::size_t values_room_ = 0;
  std::size_t bytes_ = 0;
  std::uint32_t run_count_ = 0;
  std::uint32_t serial_ = 0;
  std::vector<Row> rows_;  // These three keep their length from one use to the next.
  std::vector<Run> runs_;
  Bytes values_;
  std::vector<Token> causes_;
  std::vector<std::uint32_t> effects_;
  std::vector<Uptime> arrivals_;

  // Once it is arranged, these are in the batch's order, but for the targets, which are by run.
  std::vector<std::uint32_t> run_order_;
  std::vector<Target> targets_;
  std::vector<std::uint64_t> tickets_;
  std::array<std::vector<std::int8_t>, streak_lines> wobbles_;  // Empty if all zero.
};

}  // namespace freezeframe::gateway
