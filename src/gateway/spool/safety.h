// Works out how much of what a gateway has heard would survive its kill, or a loss of power.
#pragma once

#include <deque>

#include "base/host.h"

namespace freezeframe::gateway {

// What was known at some moments, to be used once all that had been offered by then is safe.
template <class Fact>
class Moments {
 public:
  void add(Uptime at, Fact fact) {
    // A missing one only puts off the news.
    if (moments_.size() == moments_max) moments_.erase(moments_.begin() + moments_max / 2);
    moments_.emplace_back(at, std::move(fact));
  }

  // Forgets those up to `through`, and gives the last of them.
  std::optional<Fact> take_through(Uptime through) {
    std::optional<Fact> last;
    for (; !moments_.empty() && moments_.front().first <= through; moments_.pop_front()) {
      last = std::move(moments_.front().second);
    }
    return last;
  }

 private:
  static constexpr std::size_t moments_max = 1024;

  std::deque<std::pair<Uptime, Fact>> moments_;
};

class Safety {
 public:
  // A moment, by the gateway's clock as it was then, and by one that never moves.
  struct Heard {
    Instant shown = beginning_of_time;
    Uptime at = long_ago;
  };

  // Every record that had been heard by `drained` has been offered by `now`.
  void on_heard(Uptime now, Heard drained) { heard_.add(now, drained); }

  // Every record offered by then has its verdict.
  void on_answered(Uptime through) { raise(through); }

  // Every record offered by then has its verdict, or is in a write that has begun.
  void on_reviewed(Uptime through) {
    if (!reviews_.empty() && reviews_.back().writes == begun_) reviews_.pop_back();
    reviews_.push_back({through, begun_});
    on_synced(synced_);
  }

  // Writes end in the order in which they began.
  void on_write_begun() { ++begun_; }
  void on_write_ended() { ++ended_; }
  bool is_writing() const { return ended_ < begun_; }
  std::uint64_t writes_ended() const { return ended_; }

  // The first so many writes are durable, or their failures have been told.
  void on_synced(std::uint64_t writes) {
    synced_ = std::max(synced_, writes);
    for (; !reviews_.empty() && reviews_.front().writes <= synced_; reviews_.pop_front()) {
      raise(reviews_.front().through);
    }
  }

  // Only a later review, which writes it all again, shows anything.
  void on_failure() { reviews_.clear(); }

  // Every record that was offered by the one, or heard by the other, is safe.
  Uptime offered_through() const { return offered_through_; }
  Heard heard_through() const { return heard_through_; }

 private:
  struct Review {
    Uptime through;
    std::uint64_t writes = 0;
  };

  void raise(Uptime through) {
    offered_through_ = std::max(offered_through_, through);
    heard_through_ = heard_.take_through(through).value_or(heard_through_);
  }

  Moments<Heard> heard_;
  std::deque<Review> reviews_;
  std::uint64_t begun_ = 0;
  std::uint64_t ended_ = 0;
  std::uint64_t synced_ = 0;
  Uptime offered_through_ = long_ago;
  Heard heard_through_;
};

}  // namespace freezeframe::gateway
