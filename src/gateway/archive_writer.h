// A gateway's way into one group of an archive. The times are the truth, in whatever order the
// records come, so there is no clock, no seal and nothing late. A record waits only for a look-up
// of its key, and for its causes.
#pragma once

#include "gateway/writer.h"

namespace freezeframe::gateway {

class ArchiveWriter final : public Writer {
 public:
  ArchiveWriter(Context& context, Causes& causes, GroupId group)
      : Writer(context, causes, group, context.setup.options.keys_fix_times) {}

  void take(std::uint32_t index, Offer offer);
  Uptime judge(bool cause_news) override;
  Uptime on_turn(bool any_guarded) override;

 private:
  void let_in(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival);
  void release(Waiting::Line& line);
  Wait judge(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival,
             Held::Search search);
  Uptime ask_for_waiting();
  void cut() override;

  bool effect_judged_ = false;  // It may be the cause of another.
  Uptime cut_at_ = long_ago;
};

}  // namespace freezeframe::gateway
