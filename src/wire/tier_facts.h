// What a group is told of its tier, and what each replica says of it. docs/tier.md has the words.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "freezeframe/ids.h"
#include "freezeframe/time.h"

namespace freezeframe {

struct TierSettings {
  // The group that this one was restored from, whose objects it still reads.
  struct Source {
    Life life{};
    GroupId group{};
    std::uint64_t pin = 0;

    bool operator==(const Source&) const = default;
  };

  std::string url;                          // Empty if it has none.
  std::optional<Duration> local_retention;  // The nodes keep everything if it is empty.
  std::vector<Source> sources;              // Newest first.
  Life life{};                              // Of the dataset. It names its folder there.

  bool operator==(const TierSettings&) const = default;
};

// O9. A replica that changes the tier, and that was heard over the network, so is of this cluster.
struct Voucher {
  GroupId group{};
  NodeId node{};
  std::optional<std::uint64_t> run;  // A keeper's note in the tier must name this run.

  bool operator==(const Voucher&) const = default;
};

constexpr std::size_t vouchers_max = 8;

struct TierStatus {
  std::string url;
  std::string trouble;
  bool failing = false;  // A call to the tier has just failed.
  // The rest is as of its last round of work, which had these settings. Zero before the first.
  std::uint64_t settings_version = 0;
  bool has_all_files = false;  // Otherwise it may need the tier for a part of its history.
  std::optional<std::uint64_t> local_bytes;    // Of its blocks, indexes and late log.
  Instant stored_through = beginning_of_time;  // Its blocks up to here are in the tier.
  Instant restorable_to = beginning_of_time;   // The dataset's latest cut that it knows of.
  // Since this replica started:
  std::uint64_t uploaded_bytes = 0;
  std::uint64_t evicted_bytes = 0;
  std::optional<std::uint64_t> keeper_run;  // O9. Set if it may change the tier.
  // O9. From the directory: what the operator must confirm, for each dataset that waits for that.
  std::vector<std::string> unconfirmed;
};

}  // namespace freezeframe
