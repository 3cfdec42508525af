// The records that wait to be judged, in a queue for each sensor: for a cause, for the sensor to be
// taken on, or for its move.
#pragma once

#include "gateway/sensors.h"

namespace freezeframe::gateway {

class Queues {
 public:
  Queues(Context& context, Sensors& sensors, const Drafts& drafts)
      : context_(context), sensors_(sensors), drafts_(drafts) {}

  void push(std::uint32_t index, Held held) { insert(index, std::move(held), false); }

  // These came before whatever is queued.
  void put_back(std::vector<Held> offers);

  // Takes records off the front of a queue for as long as `take` says so.
  template <class Take>
  std::size_t pop_while(std::uint32_t index, Take take) {
    HeldQueue& queue = sensors_[index].queue;
    std::size_t count = 0;
    for (; !queue.empty() && take(queue.front()); ++count) {
      context_.held_bytes -= queue.front().bytes();
      queue.pop_front();
    }
    if (count > 0) review(index);
    return count;
  }

  template <class Take>
  std::size_t erase_if(std::uint32_t index, Take take) {
    HeldQueue& queue = sensors_[index].queue;
    const auto is_taken = [&](const Held& held) {
      const bool taken = take(held);
      if (taken) context_.held_bytes -= held.bytes();
      return taken;
    };
    const auto end = std::remove_if(queue.begin(), queue.end(), is_taken);
    const std::size_t count = queue.end() - end;
    queue.erase(end, queue.end());
    return count;
  }

  // Answers all of a sensor's as `invalid` or `unknown`.
  void refuse(std::uint32_t index, const std::string& why);

  // The sensor's queue, or the seal, has been changed by other means.
  void review(std::uint32_t index);
  void review_all();

  // The sensors that have a queue, and until `tidy` some that had one.
  std::span<const std::uint32_t> listed() const { return listed_; }
  void unlist(std::uint32_t index) { std::erase(listed_, index); }
  void tidy();
  bool empty() const { return listed_.empty(); }

  // Something has happened that may let a record go.
  void stir() { stirred_ = true; }
  bool stirred() const { return stirred_; }
  bool take_stir() { return std::exchange(stirred_, false); }

  // The seal has to stay below this.
  Instant hold() const;
  Uptime oldest() const;

 private:
  void insert(std::uint32_t index, Held held, bool in_front);
  void list(std::uint32_t index);

  Context& context_;
  Sensors& sensors_;
  const Drafts& drafts_;
  std::vector<std::uint32_t> listed_;
  bool stirred_ = false;
};

}  // namespace freezeframe::gateway
