// The format of a snapshot of the catalogue, for its writer and its loader. See
// docs/stored-formats.md.
//
// A field that is added to a Catalog, a Dataset or a Sensor must be added here too.
#pragma once

#include "directory/catalog_state.h"
#include "directory/scope.h"

namespace freezeframe::directory::snapshot {

// No piece comes near it, though its last item may be a head with every hold, or a large scope.
constexpr std::size_t piece_size_max = 64 << 20;

struct Piece {
  std::uint64_t previous = 0;  // The `checksum` of the piece before it.
  std::uint32_t size = 0;      // This and the next are of its items.
  std::uint64_t checksum = 0;
  SharedBytes frame;  // Of zstd.
};

Piece piece_of(ByteSpan items, std::uint64_t previous);

template <class Key, class Value>
struct Pair {
  Key key;
  Value value;
};
template <class Key, class Value>
using Pairs = std::vector<Pair<Key, Value>>;

// It comes first.
struct Start {
  std::uint64_t version = 0;
  LogTrace trace;
  bool adds = false;  // As in a SnapshotOrder.
};

struct Cluster {
  std::optional<Duration> replace_after;
  Pairs<NodeId, std::string> racks;
  Pairs<NodeId, NodeId> successors;
  Pairs<GroupId, std::vector<NodeId>> dropped_groups;
  std::uint64_t restoring = 0;
  Life life{};
  Pairs<GroupId, Life> dropped_lives;
  Pairs<NodeId, std::string> hosts;
  std::vector<NodeId> drained;
  Pairs<std::string, bool> credentials;
  std::vector<NodeId> drained_for_now;
  std::uint64_t drained_version = 0;
  std::vector<GroupId> forced;
};

// The sensors, changes, firings and imports that follow are this dataset's.
struct DatasetStart {
  DatasetHead head;
  std::uint32_t sensors = 0;
  std::optional<Wish> scope;  // Empty if it is whole.
  Life life{};
  std::optional<Instant> created;
  Duration least_retention{};
  Pairs<GroupId, std::uint64_t> loads;
  Pairs<GroupId, std::uint64_t> in_service;
  Pairs<NodeId, std::uint32_t> doubled_up;
  Pairs<GroupId, std::string> group_classes;
  std::vector<GroupId> idle_groups;
  Pairs<GroupId, Instant> idle_until;
  Pairs<std::string, Duration> lateness_needs;
};

// They come by id.
struct SensorRow {
  SensorId id{};
  SensorFacts facts;
  std::vector<GroupId> former_groups;
  std::optional<std::vector<Channel>> channels;  // Unless it shares the last row's.
};

struct Chain {
  GroupId anchor{};
  EntryChains::Last last;
};

// Of whoever keeps the snapshot.
struct Note {
  SharedBytes bytes;
};

struct End {};

using Item = std::variant<Start, Cluster, Group, Chain, DatasetStart, SensorRow, LabelChange,
                          Firing, ImportedRows, Note, End>;

}  // namespace freezeframe::directory::snapshot
