// Fetches one file from one peer, a chunk at a time, over a network that loses messages.
#pragma once

#include <optional>

#include "base/host.h"
#include "history/timing.h"
#include "wire/copy_messages.h"

namespace freezeframe::storage {

class Download {
 public:
  enum class State { running, complete, missing, silent, in_tier };

  // Serials start at `serial`, and must not have been used by an earlier download.
  // Asks are at least `pause` apart. `patience` is the last download's.
  Download(NodeId peer, FileName file, std::uint64_t size_max, std::uint64_t serial, Duration pause,
           Bytes ref = {}, Duration patience = timing::retry_download_after)
      : peer_(peer),
        size_max_(size_max),
        pause_(pause),
        patience_(patience),
        ask_{.serial = serial, .file = file, .ref = std::move(ref)} {}

  // From here on the pause is that after so many bytes, and is less after a smaller chunk.
  void pause_per(std::size_t bytes) { bytes_per_pause_ = bytes; }

  // If it was the chunk that is awaited, gives how long that took to come.
  std::optional<Duration> on_chunk(Peer from, const FileChunk& chunk, Now now);

  // What to send to the peer now, if anything.
  std::optional<AskChunk> on_turn(const Network& network, Now now);
  Uptime due() const { return due_; }

  // How long it waits for a chunk before it asks again.
  Duration patience() const { return patience_; }
  NodeId peer() const { return peer_; }
  State state() const { return state_; }
  std::uint64_t next_serial() const { return ask_.serial + 1; }
  Bytes take() { return std::move(bytes_); }

 private:
  NodeId peer_;
  std::uint64_t size_max_;
  Duration pause_;
  std::size_t bytes_per_pause_ = 0;
  Duration patience_;
  Uptime first_asked_at_ = long_ago;
  AskChunk ask_;
  State state_ = State::running;
  Bytes bytes_;
  Uptime due_ = long_ago;
  unsigned waits_ = 0;
  unsigned unanswered_ = 0;
};

}  // namespace freezeframe::storage
