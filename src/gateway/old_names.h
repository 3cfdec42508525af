// A script finds its sensors by name, and in an old catalogue a name may be another sensor's. So
// one that starts without the directory's word judges no record of a group until that group, or a
// newer catalogue, has shown that its names stand.
#pragma once

#include "gateway/group_writer.h"

namespace freezeframe::gateway {

class OldNames {
 public:
  explicit OldNames(Context& context) : context_(context) {}
  ~OldNames() { context_.judges_nothing = false; }

  // Call it in each turn, before any judging. It fails once it has waited too long.
  Result<> review(const std::map<GroupId, GroupWriter>& writers);

  // Fails unless the present catalogue bears out a sensor that was taken on as `before`.
  Result<> check(const Sensor& before) const;

 private:
  Context& context_;
  std::set<GroupId> confirmed_;
  Uptime waits_since_ = never;
};

}  // namespace freezeframe::gateway
