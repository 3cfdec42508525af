// Whether so many readers want a group's live instants that each should ask only one replica, and
// whether they may all ask the same one.
//
// A reader that asks all three causes six messages. If it asks one, that replica must hear its
// peers first, which takes a hop more and two messages for each batch, however many read. Waking
// for those costs more than a few answers do, so the fewer replicas serve a crowd, the better.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "node/timing.h"

namespace freezeframe {

class Crowd {
 public:
  static constexpr std::size_t readers_min = 8;

  // One replica serves no more readers than this, since they may all want one instant and be
  // answered in turn. Nor does it spend more than a tenth of a core on them.
  static constexpr std::size_t readers_max = 32;
  static constexpr std::size_t bytes_max = 6 << 20;    // In `timing::crowd_counted_over`.
  static constexpr std::size_t read_bytes = 16 << 10;  // What any read costs, beside its answer.

  // `alone` says that it has asked no other replica.
  void on_live_read(Peer reader, bool alone, Uptime now) {
    if (now >= counted_from_ + timing::crowd_counted_over) {
      counted_from_ = now;
      readers_.clear();
      weight_ = bytes_ = 0;
    }
    if (weight_ > readers_max || std::ranges::find(readers_, reader) != readers_.end()) return;
    readers_.push_back(reader);
    weight_ += alone ? replicas_asked(now) : 1;
    if (weight_ >= readers_min) until_ = now + timing::crowd_lasts;
    if (weight_ > readers_max) full_until_ = now + timing::crowd_spreads_for;
  }

  // To a read that was asked alone.
  void on_answer(std::size_t bytes, Uptime now) {
    bytes_ += replicas_asked(now) * (read_bytes + bytes);
    if (bytes_ > bytes_max) full_until_ = now + timing::crowd_spreads_for;
  }

  bool is_there(Uptime now) const { return now < until_; }
  bool fits_one_replica(Uptime now) const { return now >= full_until_; }

 private:
  // A crowd that has spread out shows each replica a third of itself.
  std::size_t replicas_asked(Uptime now) const { return fits_one_replica(now) ? 1 : 3; }

  boost::container::static_vector<Peer, readers_max + 1> readers_;
  std::size_t weight_ = 0;
  std::size_t bytes_ = 0;
  Uptime counted_from_ = long_ago;
  Uptime until_ = long_ago;
  Uptime full_until_ = long_ago;
};

}  // namespace freezeframe
