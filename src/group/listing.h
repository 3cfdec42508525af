// D1. What the directory has told a replica of its dataset. A record that its sensor's
// channels do not fit, or a move to a group that nobody can find, would fail every later read.
#pragma once

#include <optional>

#include "wire/listed.h"

namespace freezeframe::protocol {

// Times are the replica's running time, so that its own pauses do not age what it was told.
class Listing {
 public:
  void tell(const Listed& told, NodeId teller, Duration now);

  // A writer has named an id that is not listed. Unless it is told again soon, the listing lapses.
  void doubt(Duration now);

  // Who is to be asked for that now, if anyone.
  std::optional<NodeId> take_question(Duration now);

  // The most that it has been told, however long ago.
  const Listed& last() const { return listed_; }

  // Null once the directory has been silent for long. Ingest must go on without it, and it may have
  // listed more than this replica has heard.
  const Listed* current(Duration now) const { return now < until_ ? &listed_ : nullptr; }

 private:
  void describe_only(std::uint64_t sensors);

  Listed listed_{.others_stable = beginning_of_time};
  Duration until_{};
  NodeId teller_{};
  bool doubted_ = false;
  Duration ask_at_{};
};

}  // namespace freezeframe::protocol
