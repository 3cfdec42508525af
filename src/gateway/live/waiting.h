// The records that are let in but not yet stamped, in a line for each sensor.
#pragma once

#include <ranges>

#include "gateway/door/sensors.h"
#include "gateway/outbox/outbox.h"

namespace freezeframe::gateway {

// What the first of a line waits for.
enum class Wait : std::uint8_t {
  nothing,
  sensor,   // To be taken on, or to move.
  look_up,  // Of its key, which may have a verdict.
  gap,      // For a record of lower number.
  cause,
};

constexpr HoldReason reason_for(Wait wait) {
  using enum HoldReason;
  return std::array{backlog, claim, look_up, gap, cause}[raw(wait)];
}

class Waiting {
  // A record stays where it was first put. Only these move, when one overtakes others.
  struct Entry {
    Key key;
    Instant hold;       // The seal must stay below this, for it and those behind it.
    Uptime oldest;      // The earliest arrival among those.
    Uptime plain_came;  // Its arrival, if it has a time and no cause. Otherwise `never`.
    Held* held = nullptr;

    Held& record() const { return *held; }
  };

  using HeldRange = decltype(std::span<const Entry>() | std::views::transform(&Entry::record));

 public:
  // In order of arrival or, within a session, of number.
  class Line {
   public:
    std::uint32_t index = 0;
    Wait wait = Wait::nothing;
    Instant gap_until;  // With `Wait::gap`: it ends once the sources are read through this.

    bool empty() const { return first_ == entries_.size(); }
    std::size_t size() const { return entries_.size() - first_; }
    HeldRange records() const { return records_from(0); }
    Held& front() const { return *entries_[first_].held; }
    const Key& first_key() const { return entries_[first_].key; }
    bool has(const Key& key) const;

    // When the first came, if it can wait only for its turn. This spares a miss of the cache.
    std::optional<Uptime> plain_first_came() const {
      const Uptime came = entries_[first_].plain_came;
      return came != never ? std::optional(came) : std::nullopt;
    }

    // Fetches so many records from the nth on, as far as there are any.
    [[gnu::always_inline]] void prefetch(std::size_t nth, std::size_t count) const {
      for (; count > 0 && nth < size(); --count, ++nth)
        Waiting::prefetch(entries_[first_ + nth].held);
    }

    // Without the first ones, which are known to be in the spool.
    HeldRange perhaps_unspooled();
    std::size_t bytes() const { return bytes_; }

   private:
    friend Waiting;

    std::span<const Entry> entries() const { return std::span(entries_).subspan(first_); }
    HeldRange records_from(std::size_t nth) const {
      return entries().subspan(nth) | std::views::transform(&Entry::record);
    }
    std::size_t place_for(const Key& key);

    Instant hold_ = end_of_time;
    std::vector<Entry> entries_;
    std::size_t first_ = 0;
    std::size_t bytes_ = 0;
    Key greatest_;             // Since it was last empty.
    std::size_t spooled_ = 0;  // How many from `first_` on.
    bool in_order_ = true;     // Of their keys, since it was last empty.
  };

  Waiting(Context& context, Sensors& sensors, const Outbox& drafts)
      : context_(context), sensors_(sensors), drafts_(drafts) {}
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting();

  // A line's `wait` is `nothing` whenever it has a new first record.
  Line& push(std::uint32_t index, Held held);

  // This leaves the window to the caller. `flags` replaces the offer's own.
  Line& insert(std::uint32_t index, const Offer& offer, std::uint32_t flags, Instant base,
               const Arrival& arrival);
  void pop_front(Line& line);
  void erase_if(Line& line, const std::function<bool(Held&)>& erase);
  std::vector<Held> take(std::uint32_t index);
  std::vector<Held> take_all();

  // Null if the sensor has no record here. A line stays where it is until `push` or `tidy`.
  Line* line_of(std::uint32_t index) {
    Line* line =
        index < places_.size() && places_[index] > 0 ? &lines_[places_[index] - 1] : nullptr;
    return line != nullptr && !line->empty() ? line : nullptr;
  }
  bool has(std::uint32_t index, const Key& key) {
    return line_of(index) != nullptr && line_of(index)->has(key);
  }

  // Fetches both ends of the sensor's line. Whether it has one cannot be foreseen, so in
  // place of a branch this may fetch another's.
  [[gnu::always_inline]] void prefetch(std::uint32_t index) const {
    if (count_ < lines_few || index >= places_.size()) return;
    const Line& line = lines_[std::max(places_[index], 1U) - 1];
    __builtin_prefetch(line.entries_.data() + line.first_, 1);
    __builtin_prefetch(line.entries_.data() + line.entries_.size(), 1);
  }

  // Once those have come: fetches the first records, if this key comes before them.
  [[gnu::always_inline]] void prefetch_behind(std::uint32_t index, const Key& key) const {
    if (count_ < lines_few || index >= places_.size() || places_[index] == 0) return;
    const Line& line = lines_[places_[index] - 1];
    if (!line.empty() && line.first_key().seq == key.seq + 1) line.prefetch(0, 2);
  }

  // Until `tidy`, some may be empty.
  std::span<Line> lines() { return std::span(lines_).first(count_); }
  std::span<const Line> lines() const { return std::span(lines_).first(count_); }
  void tidy();

  // The line is empty, and the next sensor that needs one may have it while it is in the cache.
  void vacate(const Line& line) { vacant_.push_back(places_[line.index]); }

  // Something has happened that may let the sensor's first record go.
  void stir(std::uint32_t index) {
    if (Line* line = line_of(index)) line->wait = Wait::nothing;
  }

  // The seal may go no further, for all lines or for one.
  SealHold hold() const;
  Instant seal_limit_of(const Line* line) const;

  // Whether no record here would be late behind this seal, but for those of rivals' sensors.
  bool is_above(Instant seal) const;

  // The least base time that holds the seal.
  static Instant hold_of(const Line* line) { return line != nullptr ? line->hold_ : end_of_time; }

  bool empty() const { return bytes_ == 0; }
  std::size_t bytes() const { return bytes_; }
  Uptime oldest() const;
  bool any_waits_for(Wait wait) const {
    return std::ranges::any_of(
        lines(), [wait](const Line& line) { return !line.empty() && line.wait == wait; });
  }

  // Of those that are first in their lines and wait for a cause, the one of least base time.
  const Held* oldest_effect() const;

 private:
  static constexpr std::size_t lines_few = 16;

  [[gnu::always_inline]] static void prefetch(const Held* held) {
    for (const std::size_t at : {0, 64, 128, 168})
      __builtin_prefetch(reinterpret_cast<const char*>(held) + at, 1);
  }

  Instant own_hold(const Held& held) const;
  Line& line_for(std::uint32_t index);
  std::unique_ptr<Held> new_held();
  Line& insert(std::uint32_t index, std::unique_ptr<Held> held);

  Context& context_;
  Sensors& sensors_;
  const Outbox& drafts_;
  std::vector<Line> lines_;  // Those past `count_` are kept for their memory.
  std::size_t count_ = 0;
  std::vector<std::uint32_t> places_;  // By sensor: one more than its place in `lines_`, or zero.
  std::vector<std::uint32_t> vacant_;  // The same of lines that were empty, since the last `tidy`.
  std::vector<std::unique_ptr<Held>> spare_;  // The last is the most likely to be in the cache.
  std::size_t bytes_ = 0;
};

}  // namespace freezeframe::gateway
