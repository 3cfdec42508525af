// The terms on which a read's questions are put to their groups.
#pragma once

#include "base/host.h"
#include "wire/read_messages.h"

namespace freezeframe::reads {

class AskedAhead;

// Those whose sensors a read has.
struct Classes {
  std::vector<std::string> names;  // None stands for all.
  // Their pictures also show the sensors that have left them by a change with no instant.
  bool with_departed = false;
  std::optional<Instant> at;     // Whose members it has, if not those of the query's last instant.
  std::optional<Instant> since;  // It also asks each group that may have their records past this.
  bool by_groups = false;        // It has whatever their own groups have, and asks no other.
  bool operator==(const Classes&) const = default;

  bool empty() const { return names.empty(); }
};

// What a caller asks of a read, whatever its query.
struct ReadTerms {
  Uptime deadline = long_ago;       // For the instant to become stable.
  std::optional<unsigned> replica;  // Ask only this roster position.
  bool frontier_only = false;       // Skip the query, and find out how far the group has got.
  bool live = false;       // The instant is the present, whatever this machine's clock says.
  bool wide = false;       // It has enough groups to be worth asking the collectors.
  Duration wait{};         // If the caller chose the deadline, and so wants to hear soon after it.
  bool collected = false;  // The group has answered this reader before, by way of a collector.
  bool relayed = false;    // By a collector, whose clock is as likely to be wrong as the nodes'.
  Classes classes;
  // For one of several large answers that are on their way together: the replica to ask first. It
  // is given longer, since its first word waits behind those.
  std::optional<NodeId> first_choice;
  std::shared_ptr<AskedAhead> ahead;  // If its call has sent some questions already.
  bool allows_lost = false;           // The catalogue's lost spans are a gap.
};

}  // namespace freezeframe::reads
