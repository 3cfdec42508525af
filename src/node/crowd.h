// Whether so many readers want a group's live instants that each should ask only one replica.
//
// A reader that asks all three causes six messages. If it asks one, that replica must hear its
// peers first, which takes a hop more and six messages for each batch, however many read.
#pragma once

#include <algorithm>

#include "base/few.h"
#include "node/timing.h"

namespace freezeframe {

class Crowd {
 public:
  static constexpr int readers_min = 8;

  // `alone` says that it has asked no other replica, so it stands for one reader at each of them.
  void on_live_read(Peer reader, bool alone, Uptime now) {
    if (now >= counted_from_ + timing::crowd_counted_over) {
      counted_from_ = now;
      readers_.clear();
      weight_ = 0;
    }
    if (weight_ >= readers_min || std::ranges::find(readers_, reader) != readers_.end()) return;
    readers_.push_back(reader);
    weight_ += alone ? 3 : 1;
    if (weight_ >= readers_min) until_ = now + timing::crowd_lasts;
  }

  bool is_there(Uptime now) const { return now < until_; }

 private:
  Few<Peer, readers_min> readers_;
  int weight_ = 0;
  Uptime counted_from_ = long_ago;
  Uptime until_ = long_ago;
};

}  // namespace freezeframe
