// T3 and T4: from the reports of a wedged epoch to the config of the next term.
#pragma once

#include <map>
#include <set>

#include "group/requests.h"

namespace freezeframe::protocol {

using Reports = std::map<NodeId, Report>;

// The highest config that an intact disk reports, or null. A damaged disk counts as an empty one:
// its config may have cuts that nobody holds any more.
const Config* base_of(const Reports& reports);

// S7. Whether two or more intact disks lack something that the group was seen to have.
bool show_an_old_disk(const Reports& reports);

// The config for the term of `wedge`, or nothing while the reports are not enough. If that is
// because they cannot settle a split (W4), the split streams are put in `undecided`.
std::optional<Config> next_config(const Wedge& wedge, const Reports& reports,
                                  const Requests& requests, Circumstances circumstances,
                                  bool trust_disks, std::set<StreamId>* undecided = nullptr);

// Of the config's cuts. A disk that is not intact lacks one at least.
std::uint64_t batches_lacking(const Report& report, const Config& config);

// The proposer's own count, unless another reporter has heard from the stream much more lately.
Duration agreed_silence(const Reports& reports, NodeId proposer, StreamId stream);

// Whether two configs mean the same stream by an id. A config that never committed may have given
// the id to another.
bool means_same(const Report& report, const Stream& stream);

}  // namespace freezeframe::protocol
