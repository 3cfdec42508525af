// Looks up the keys of pending rejections once no earlier entry can be logged, and tells the caller
// the verdicts that stand.
#pragma once

#include "gateway/late/lookup.h"

namespace freezeframe::gateway {

class Confirmer {
 public:
  explicit Confirmer(GroupState& group) : context_(group.context), group_(group), lookup_(group) {}

  // Tells one part's verdicts, if it can. Gives their number.
  std::size_t step();

  Uptime on_turn();
  void on_message(GroupId from, const KeyMessage& message) { lookup_.on_message(from, message); }
  void restart() { lookup_.end(); }

  // The gateway is stopping, so they become late records again, for the spool.
  void give_back();

 private:
  bool awaits_only_sides() const;
  bool awaits_revision() const;
  void start_lookup();

  Context& context_;
  GroupState& group_;
  Lookup lookup_;
  std::size_t asked_ = 0;  // How many parts the look-up is for.
  Uptime ask_at_ = long_ago;
};

}  // namespace freezeframe::gateway
