// What removed groups have answered, so that later pictures need not ask them.
//
// A group gains a record only of a sensor that began there and has not left, or of one that another
// group says has moved there. Every answer lists the moves from its group. So once all have left,
// its part stands for as long as the other parts of a picture show no move into it.
#pragma once

#include <map>

#include "reader/membership.h"

namespace freezeframe::reads {

class RestingGroups {
 public:
  // Empty if it is not known.
  using HomeOf = std::function<std::optional<GroupId>(SensorId)>;

  // The catalogue's: how many sensors began in each.
  void set(std::map<GroupId, std::uint64_t> groups);

  // Fills in the answers that it has, and gives the places of those parts. Never all of them, since
  // only a group that is asked shows the instant to be stable.
  std::vector<std::size_t> recall(Parts& parts) const;

  // Takes a whole read, whose answers have told of changes of labels up to `labels_version`. False
  // if a part that was `recalled` does not stand, and the read must be made again.
  bool confirm(const Parts& parts, std::span<const std::size_t> recalled,
               std::uint64_t labels_version, const HomeOf& home_of);

 private:
  struct Kept {
    Instant from;  // The group has no record past this.
    Answer answer;
  };

  bool stands(const Part& part, Instant from, const Parts& parts, const HomeOf& home_of) const;
  void keep(const Part& part, Instant from);
  void forget();

  std::map<GroupId, std::uint64_t> groups_;
  std::map<Bytes, Kept> kept_;  // By the question, without its instants.
  std::size_t bytes_ = 0;
  std::uint64_t labels_version_ = 0;
};

}  // namespace freezeframe::reads
