// What the first entries of the log come to, with all that is needed to go on from there.
#pragma once

#include "directory/packing.h"

namespace freezeframe::directory {

// Which entries those were, besides their number.
struct LogTrace {
  std::uint64_t first_checksum = 0;
  std::uint64_t last_checksum = 0;
  // The work of applying them, in bytes of an entry that adds sensors.
  std::uint64_t weight = 0;

  void add(ByteSpan stored);
};

// A sensor, or a change of labels, weighs about this in a snapshot.
constexpr std::uint64_t item_weight = 64;

// Of loading a snapshot of it.
std::uint64_t weight_of(const Catalog& catalog);

struct CatalogState {
  Catalog catalog;
  EntryChains chains;
  LogTrace trace;
};
using StatePtr = std::shared_ptr<const CatalogState>;

// The entries that follow a state. With none, they are the whole log.
struct KeptLog {
  StatePtr base;
  std::vector<SharedBytes> entries;  // As they were sent.

  std::uint64_t first() const { return base ? base->catalog.version : 0; }
  std::uint64_t end() const { return first() + entries.size(); }

  // Counting from 1. Empty unless it is known.
  std::optional<std::uint64_t> checksum_of(std::uint64_t number) const;

  // Whether they differ at some entry that both know.
  bool contradicts(const KeptLog& other) const;
};

}  // namespace freezeframe::directory
