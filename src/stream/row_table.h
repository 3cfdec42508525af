// The shared table of counters, from which anyone can tell what a group has delivered: a replica,
// a writer waiting for an ack, or a reader waiting for an instant.
#pragma once

#include "base/few.h"
#include "wire/epoch.h"

namespace freezeframe {

// The row as that of a group with no other stream, and with no mark. Such rows belong in a table of
// their own, and only once their epoch is known to be in force.
Row only_entry_of(const Row& row, StreamId stream);

// Keeps each replica's latest row of each recent epoch of one group. Rows may come in any order
// and by any route. Rows of different epochs are never combined (D5).
class RowTable {
 public:
  void add(const Row& row);

  // How many batches of the stream are delivered, as far as these rows show.
  std::uint64_t delivered(StreamId stream) const;

  // How many of those are on every member of an epoch, and so may be acked (P1).
  std::uint64_t held_by_members(StreamId stream) const;

  // The instant up to which all members of an epoch of `term` hold everything.
  Instant stable(const Term& term) const;

  // Whether an epoch of `term` is in force (D4), which means that the term is committed.
  bool in_force(const Term& term) const;
  bool in_force(const Epoch& epoch) const;

  // The highest epoch heard of, and a replica's row in its highest. Null if there is none.
  const Epoch* latest_epoch() const;
  const Row* latest_row(NodeId node) const;

 private:
  // An epoch's last rows may arrive after the next has begun. Losing them costs time, never safety.
  static constexpr std::size_t pages_max = 4;

  struct Page {
    Epoch epoch;
    bool in_force = false;
    bool any_two = false;  // As in some row.
    // The least that a member has shown, once the epoch is in force.
    Instant sealed = beginning_of_time;
    FewByKey<StreamId, std::uint64_t, 2> held;
    Few<Row, 3> rows;

    const Row* find(NodeId node) const;
    bool members_cover_marks() const;
    void sum_up();
  };

  template <class Value, class Measure>
  Value on_any_two(const Term& term, Value none, Measure measure) const;

  Few<Page, pages_max + 1> pages_;  // By epoch.
};

}  // namespace freezeframe
