// The records that are let in but not yet stamped, in a line for each sensor.
#pragma once

#include <ranges>

#include "gateway/door/sensors.h"
#include "gateway/live/ring.h"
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
    Instant hold;   // The seal must stay below this, for it and those behind it.
    Uptime oldest;  // The earliest arrival among those.
    std::unique_ptr<Held> held;

    Held& record() const { return *held; }
  };

  using HeldRange = decltype(std::span<const Entry>() | std::views::transform(&Entry::record));

 public:
  // In order of arrival or, within a session, of number. Plain records are in its ring, and any
  // others in its list. While the ring has any, all are of one count, and so merge by number.
  class Line {
   public:
    std::uint32_t index = 0;
    Wait wait = Wait::nothing;
    Instant gap_until;  // With `Wait::gap`: it ends once the sources are read through this.

    bool empty() const { return bytes_ == 0; }
    std::size_t size() const { return ring_.size() + listed().size(); }
    const Key& first_key() const {
      return ring_is_first_ ? ring_.first_key() : entries_[first_].key;
    }
    bool has(const Key& key) const { return ring_.has(key) || lists(key); }

    // It may go on saying no until its list is empty.
    bool has_one_count() const {
      return listed().empty() || (in_order_ && is_of_one_count(listed().front().key, greatest_));
    }

    // Null unless it has the first record.
    const Ring* leading_ring() const { return ring_is_first_ ? &ring_ : nullptr; }

    // One from the ring is a copy, which lasts until the next call.
    Held& front() const;

    // Those in the list. That is all, if they are of several counts or wait for a look-up.
    HeldRange records() const { return listed() | std::views::transform(&Entry::record); }

    // Calls `visit(arrival, offer, base)` for each count's records in order. Unless it is for
    // `all`, it may leave out those that came after `arrived_by`, or are in the spool.
    void for_spool(bool all, Uptime arrived_by,
                   const std::function<void(Arrival&, const Offer&, Instant)>& visit);
    std::size_t bytes() const { return bytes_; }

   private:
    friend Waiting;

    std::span<const Entry> listed() const { return std::span(entries_).subspan(first_); }
    bool lists(const Key& key) const;
    std::size_t place_for(const Key& key);
    void find_first();

    Instant hold_ = end_of_time;
    std::size_t bytes_ = 0;
    bool ring_is_first_ = false;
    bool in_order_ = true;  // The list's keys are, since it was last empty.
    std::size_t first_ = 0;
    std::vector<Entry> entries_;
    Ring ring_;
    Key greatest_;             // In the list, since it was last empty.
    std::size_t spooled_ = 0;  // How many from `first_` on.
    mutable std::unique_ptr<Held> copy_;
  };

  Waiting(Context& context, Sensors& sensors, const Outbox& drafts)
      : context_(context), sensors_(sensors), drafts_(drafts) {}

  // A line's `wait` is `nothing` whenever it has a new first record.
  Line& push(std::uint32_t index, Held held);

  // This leaves the window to the caller. `flags` replaces the offer's own.
  Line& insert(std::uint32_t index, const Offer& offer, std::uint32_t flags, Instant base,
               const Arrival& arrival);
  void pop_front(Line& line);
  void list_all(Line& line);  // Empties its ring into its list.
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

  // Fetches the sensor's line. Whether it has one cannot be foreseen, so in place of a branch this
  // may fetch another's.
  [[gnu::always_inline]] void prefetch(std::uint32_t index) const {
    for (std::size_t at = 0; has_many(index) && at < sizeof(Line); at += 64)
      __builtin_prefetch(reinterpret_cast<const char*>(&some_line(index)) + at, 1);
  }

  // Once that has come: fetches the key's place in it.
  [[gnu::always_inline]] void prefetch_behind(std::uint32_t index, const Key& key) const {
    if (has_many(index)) some_line(index).ring_.prefetch(key.seq);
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

  bool has_many(std::uint32_t index) const { return count_ >= lines_few && index < places_.size(); }
  const Line& some_line(std::uint32_t index) const {
    return lines_[std::max(places_[index], 1U) - 1];
  }

  Instant own_hold(const Held& held) const;
  Line& line_for(std::uint32_t index);
  void list(Line& line, Held&& held);

  Context& context_;
  Sensors& sensors_;
  const Outbox& drafts_;
  std::vector<Line> lines_;  // Those past `count_` are kept for their memory.
  std::size_t count_ = 0;
  std::vector<std::uint32_t> places_;  // By sensor: one more than its place in `lines_`, or zero.
  std::vector<std::uint32_t> vacant_;  // The same of lines that were empty, since the last `tidy`.
  std::size_t bytes_ = 0;
};

}  // namespace freezeframe::gateway
