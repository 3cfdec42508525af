// Encodes a catalogue, or a client's part of it, as a series of pieces.
#pragma once

#include <functional>

#include "directory/catalog_state.h"
#include "directory/scope.h"

namespace freezeframe::directory {

struct SnapshotOrder {
  // If empty, all that the catalogue holds. Otherwise any dataset that is not listed has no
  // sensors.
  std::optional<std::vector<Wishes::Asked>> datasets;
  std::uint64_t small = 0;  // As in Wishes.
  // The client has a catalogue, and wants only more sensors for it.
  bool adds = false;
};

// Any one thread at a time may use it.
class SnapshotWriter {
 public:
  // `notes` gives further bytes to put at the end, until it gives none.
  SnapshotWriter(StatePtr state, const SnapshotOrder& order, std::size_t piece_bytes,
                 std::function<Bytes()> notes = {});
  ~SnapshotWriter();

  // Does a few milliseconds of work. Gives the next piece, unless it is still selecting sensors.
  std::optional<SharedBytes> step();
  bool is_done() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// All that it holds.
std::vector<SharedBytes> snapshot_of(StatePtr state);

}  // namespace freezeframe::directory
