// Decides whether a device is awaited. One that is away holds no seal, so its next frame may be
// late. A device that has to be asked to send is therefore awaited again first.
#pragma once

#include "base/host.h"

namespace freezeframe::devices {

class Absence {
 public:
  struct Limits {
    Duration silence = Duration::max();  // With that, it is never away.
    Duration path{};      // The longest that its frames may take, with room to spare.
    Duration lateness{};  // No shorter silence makes it away, with or without a connection.
  };

  // How a connection, or an attempt at one, has ended.
  enum class Break {
    unreachable,
    lost,
    idle,  // The gateway hung up, because a device that answers was sending no data.
  };

  bool is_away() const { return state_ == State::away; }

  // True if it was away.
  bool on_heard() {
    silent_for_ = {};
    read_through_ = end_of_time;
    was_lost_ = was_recalled_ = was_asked_ = false;
    return std::exchange(state_, State::awaited) == State::away;
  }

  // All that came by then has been read. Call it every few milliseconds, and only while reading.
  void on_read(Instant through, bool is_disconnected, Limits limits);

  void on_break(Break kind);

  // Whether it may be told to send. Call it until that is so.
  bool may_ask(Instant now, Limits limits);

 private:
  enum class State {
    awaited,
    away,
    recalled,  // It is awaited, and is to be asked at `ask_at_`.
  };

  State state_ = State::awaited;
  Instant read_through_ = end_of_time;  // At the last read, unless it has been heard since.
  Duration silent_for_{};               // Negative until a command to send can have been obeyed.
  Instant ask_at_;
  bool was_lost_ = false;      // Since it was last heard or recalled.
  bool was_recalled_ = false;  // Since it was last heard.
  bool was_asked_ = false;     // Likewise, on a new connection.
};

}  // namespace freezeframe::devices
