// Carries appended records from any thread to the gateway's own.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "gateway/live/push_back.h"

namespace freezeframe::gateway {

class Inbox final : public CallersQueue {
 public:
  // Copies the offers, after waiting up to `patience` for room. Says whether the gateway's thread
  // needs waking.
  Result<bool> put(std::span<const Offer> offers, Duration patience, Uptime now);

  // Later calls to `put` fail with this.
  void close(Error why);

  // ---- On the gateway's thread ----

  // The gateway's clock is about to be read for a turn. Waits are counted up to this.
  void begin_turn(Uptime now) { turn_began_ = now; }

  // While they may gather, timed records with no causes wake nobody. False if some have gathered
  // that may do so no longer.
  bool let_gather(bool gathers);

  Progress poll(Instant now, Intake& intake) override;
  bool has_blocked_a_caller() const override;
  Duration longest_wait(Instant now, Duration age_max) const override;

  // How many offers have been put in, and taken out.
  std::uint64_t put_count() const;
  std::uint64_t taken_count() const { return taken_; }

 private:
  // Of some offers that wait: when the first came, and the latest of their times.
  struct Extremes {
    Uptime came = never;
    SensorTime latest = SensorTime::min();

    void include(std::span<const Offer> offers, Uptime now);
  };

  // The offers' spans keep only their sizes until `link` points them into the buffers.
  struct Parcel {
    std::vector<Offer> offers;
    std::vector<Uptime> put_at;  // For each.
    Bytes values;
    std::vector<Token> causes;
    Extremes extremes;

    std::size_t bytes() const;
    void link();
    void clear();
  };

  bool hand_over(Intake& intake);

  mutable std::mutex mutex_;
  std::condition_variable has_room_;
  Parcel filling_;
  std::list<Extremes> blocked_;  // The calls that are waiting for room.
  bool has_blocked_ = false;
  std::uint64_t put_ = 0;
  std::optional<Error> closed_;
  bool gathers_ = false;
  bool flooded_ = false;  // The next poll is due so soon that only an effect need wake anybody.
  bool woken_ = false;    // Since the last poll.

  Parcel draining_;
  std::size_t next_ = 0;
  std::uint64_t taken_ = 0;
  Uptime turn_began_ = long_ago;
  Uptime last_put_at_ = long_ago;  // Of those that were taken.
};

}  // namespace freezeframe::gateway
