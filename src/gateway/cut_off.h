// Tells a group that this gateway is cut off from, from one that is out. It hears nothing of
// either, so it asks by way of another group whether the first one's frontier goes on without it.
#pragma once

#include <map>

#include "gateway/writer.h"

namespace freezeframe::gateway {

class CutOff {
 public:
  explicit CutOff(Context& context) : context_(context) {}

  // Whether the group has gone on well past this instant, and has acked nothing since. Call it in
  // each turn for as long as that matters.
  bool is_from(const Writer& silent, Instant past, const Writer& via);

  void on_answer(const RelayedFrontier& answer);

 private:
  struct Silence {
    Uptime acked_at = long_ago;
    Uptime ask_at = long_ago;
    std::size_t asks = 0;
    Instant frontier = beginning_of_time;
    Uptime seen_to_go_on_at = never;
  };

  Context& context_;
  std::map<GroupId, Silence> silences_;
};

}  // namespace freezeframe::gateway
