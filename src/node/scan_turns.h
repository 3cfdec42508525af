// A fault sends every analyst to the history at once. Were they all served together, none would be
// done until all were. So in such a rush only a few get further pages, the earliest first.
//
// Every replica ranks them alike, so a reader seldom has a turn in one group and none in another.
#pragma once

#include <map>

#include "base/host.h"

namespace freezeframe {

class ScanTurns {
 public:
  static constexpr std::size_t rush_min = 24;  // Readers that want further pages.
  static constexpr std::size_t served_at_once = 2;

  // The reader asks for a page other than its first. If it must wait, it will ask again.
  bool admits(Peer reader, Uptime now);
  void on_page_sent(Peer reader, bool is_last, Uptime now);
  void forget(Peer reader) { readers_.erase(reader); }

  // It rises while those that have their turns get on.
  std::uint64_t progress() const { return pages_; }

 private:
  struct Scanner {
    Uptime rank;
    Uptime asked_at;
    Uptime busy_until = long_ago;
    Duration served_for{};  // At this rank.
  };

  std::map<Peer, Scanner> readers_;
  std::uint64_t pages_ = 0;
};

}  // namespace freezeframe
