// Decides when one group's reads are sent, so that a group which is behind is asked for less
// and not for more. journal/overload.md tells what happens otherwise.
//
// A group answers instants in order, so a read loses nothing by waiting here until those well
// before it are answered. If the frontier has passed it by then, it is *overtaken*: it is late
// anyway, and must not make newer reads late too. Those are sent a few at a time: in order after
// a short stall, and otherwise newest first. So are reads of the past, which is what live reads
// look like once their caller has fallen behind.
#pragma once

#include <set>

#include "reader/question.h"

namespace freezeframe::reads {

class ReadWindow {
 public:
  struct Entry {
    Instant at;
    ReadId id{};
    auto operator<=>(const Entry&) const = default;
  };

  // These return whether to send the read now. If not, it is held until `release` gives it.
  bool admit_live(Entry read, Now now);
  bool admit_past(Entry read);

  // The next held read that is to be sent, if any. Call it after each event, until it gives none.
  std::optional<ReadId> release(Instant frontier, Now now);

  // The read is over, or is no longer this window's concern.
  void remove(Entry read);

  // The group has answered for this instant, so reads up to it hold no others back.
  void move_past(Instant at, Now now);

  // The backlog of overtaken reads counts as shrinking until then.
  Uptime shrinks_until() const { return shrinks_until_; }

  bool holds_any() const { return !held_.empty() || !held_past_.empty(); }

 private:
  bool try_to_await(Entry read, Now now);

  std::set<Entry> held_;
  std::vector<Entry> awaited_;    // Sent in their turn, and later than any that was answered.
  std::vector<Entry> overtaken_;  // Sent out of turn, and not yet over.
  Uptime moved_at_ = long_ago;
  Duration usual_lag_{};                // About the median.
  std::size_t fewest_held_ = SIZE_MAX;  // In the present backlog.
  Uptime shrinks_until_ = long_ago;
  std::set<Entry> held_past_;
  std::vector<Entry> sent_past_;
};

}  // namespace freezeframe::reads
