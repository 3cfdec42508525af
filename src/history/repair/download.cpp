#include "history/repair/download.h"

#include <algorithm>

namespace freezeframe::storage {

std::optional<Duration> Download::on_chunk(Peer from, const FileChunk& chunk, Now now) {
  if (state_ != State::running || from != peer_of(peer_) || chunk.serial != ask_.serial ||
      chunk.offset != ask_.offset || (ask_.file != current_base && chunk.file != ask_.file)) {
    return {};
  }
  if (chunk.rising) {
    const Duration for_its_size =
        static_cast<std::int64_t>(std::min(chunk.file_size, size_max_)) * timing::pin_time_per_byte;
    if (waits_++ < timing::waits_for_a_base_max + for_its_size / timing::retry_download_after)
      unanswered_ = 0;
    return {};
  }
  if (chunk.bytes.empty() || chunk.file_size > size_max_ ||
      bytes_.size() + chunk.bytes.size() > chunk.file_size) {
    state_ = chunk.is_in_tier ? State::in_tier : State::missing;
    return {};
  }
  bytes_.reserve(chunk.file_size);
  bytes_.insert(bytes_.end(), chunk.bytes.span().begin(), chunk.bytes.span().end());
  if (bytes_.size() == chunk.file_size) state_ = State::complete;
  ++ask_.serial;
  ask_.file = chunk.file;
  ask_.offset = bytes_.size();
  unanswered_ = 0;
  const Duration pause = bytes_per_pause_ > 0 ? pause_ * std::ssize(chunk.bytes.span()) /
                                                    static_cast<std::int64_t>(bytes_per_pause_)
                                              : pause_;
  due_ = std::max(now.steady, due_ - patience_ + pause);
  // On a slow link, each ask that is repeated too soon brings a copy that delays the next chunk.
  patience_ = std::clamp(2 * (now.steady - first_asked_at_), timing::retry_download_after,
                         timing::retry_download_after_max);
  return now.steady - first_asked_at_;
}

std::optional<AskChunk> Download::on_turn(const Network& network, Now now) {
  if (state_ != State::running || now.steady < due_) return {};
  if (unanswered_ > 0) {
    // The chunk is on its way, or behind one that is. Asking again would only bring a copy.
    due_ = std::max(due_, network.inflow(peer_of(peer_)).arriving_at() + patience_);
    if (now.steady < due_) return {};
  }
  if (unanswered_ == 0) first_asked_at_ = now.steady;
  if (unanswered_++ == timing::unanswered_max) {
    state_ = State::silent;
    return {};
  }
  due_ = now.steady + patience_;
  return ask_;
}

}  // namespace freezeframe::storage
