// Fetches one file from one peer, a chunk at a time, over a network that loses messages.
#pragma once

#include <optional>

#include "base/host.h"
#include "wire/copy_messages.h"

namespace freezeframe::storage {

class Download {
 public:
  enum class State { running, complete, missing, silent };

  // Serials start at `serial`, and must not have been used by an earlier download.
  // Asks are at least `pause` apart.
  Download(NodeId peer, FileName file, std::uint64_t size_max, std::uint64_t serial, Duration pause,
           Bytes ref = {})
      : peer_(peer),
        size_max_(size_max),
        pause_(pause),
        ask_{.serial = serial, .file = file, .ref = std::move(ref)} {}

  void on_chunk(Peer from, const FileChunk& chunk, Now now);

  // What to send to the peer now, if anything.
  std::optional<AskChunk> on_turn(Now now);
  Uptime due() const { return due_; }

  NodeId peer() const { return peer_; }
  State state() const { return state_; }
  std::uint64_t next_serial() const { return ask_.serial + 1; }
  Bytes take() { return std::move(bytes_); }

 private:
  NodeId peer_;
  std::uint64_t size_max_;
  Duration pause_;
  AskChunk ask_;
  State state_ = State::running;
  Bytes bytes_;
  Uptime due_ = long_ago;
  unsigned waits_ = 0;
  unsigned unanswered_ = 0;
};

}  // namespace freezeframe::storage
