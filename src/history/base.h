// The base: the one small file that says what a replica keeps beneath its log. Replacing it is the
// commit point of retention, of rewriting and of a copy.
#pragma once

#include "history/sensor_tails.h"
#include "history/tree_file.h"
#include "wire/epoch.h"

namespace freezeframe::storage {

constexpr std::string_view base_name = "base";

// The folder of the files beneath the base. It is apart so that a start need not list them.
constexpr std::string_view tree_name = "history";

// Closed spans of instants, in order, none touching the next.
using Spans = std::vector<Hold>;

Spans merged(std::vector<Hold> holds);
Spans common(const Spans& a, const Spans& b);

struct Base {
  CheckpointEntry checkpoint;
  SensorTails ledger;  // Of every batch beneath the base, and maybe of more.
  std::vector<MovedSensor> moves;
  std::vector<StreamPrefix> streams;  // What is beneath the base.
  std::vector<FileRef> roots;         // Oldest first, so their levels never rise.
  Instant horizon = beginning_of_time;
  Spans kept{{beginning_of_time, end_of_time}};  // What can be read.
  std::uint64_t tree_bytes = 0;

  // These mean nothing to a peer.
  std::uint64_t first_ordinal = 0;   // The log before this entry is no longer needed.
  std::vector<StreamPrefix> clocks;  // What its skips came to.

  // By sensor: the greatest key whose rejection has expired. A rejected record goes with its batch,
  // whatever its own time, so the picture at the horizon cannot tell.
  std::vector<Key> lapsed;

  void add_lapsed(Key key);

  Instant at() const { return checkpoint.at; }
  bool keeps(Instant from, Instant to) const;

  // Any other file has been deleted, or soon will be.
  bool keeps(const FileRef& file) const;
};

}  // namespace freezeframe::storage
